// Usage: follow_size WRITTEN_PATH READ_PATH STEP_COUNT. Both paths lead to one file, through two mounts.
// One thread appends bytes and closes the file. Another calls stat without a pause, and requires every byte whose close has returned.

#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static atomic_long closed_bytes;
static long step_count;

static void *append_bytes(void *path) {
	for (; closed_bytes < step_count; closed_bytes++) {
		usleep(closed_bytes % 50 == 10 ? 1500000 : 2000); // After the longer pause, the reader's node has a lock.
		int descriptor = open(path, O_WRONLY);
		if (pwrite(descriptor, "x", 1, closed_bytes) != 1 || close(descriptor) != 0)
			abort();
	}
	return NULL;
}

int main(int argument_count, char **arguments) {
	pthread_t writer;
	if (argument_count != 4 || (step_count = atol(arguments[3])) <= 0 || pthread_create(&writer, NULL, append_bytes, arguments[1]) != 0)
		return 2;
	for (long expected = 0; expected < step_count;) {
		struct stat status = {0};
		expected = closed_bytes;
		if (stat(arguments[2], &status) != 0 || status.st_size < expected) {
			fprintf(stderr, "stat gave %ld bytes, expected at least %ld: %m\n", (long)status.st_size, expected);
			return 1;
		}
	}
	return 0;
}
