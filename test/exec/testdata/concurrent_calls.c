// Usage: concurrent_calls DIRECTORY SECONDS. DIRECTORY has the files 0 to 9, whose sizes are their names.
// More threads than the library has channels call stat, while signal handlers call it and fork, and children of vfork call it.

#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREAD_COUNT = 70 };

static atomic_bool is_finished;
static volatile sig_atomic_t is_child;
static atomic_uint signal_count;

static void check_file(unsigned index) {
	struct stat status;
	char name[] = {(char)('0' + index % 10), '\0'};
	if (stat(name, &status) != 0 || status.st_size != index % 10)
		abort();
}

static void wait_for_child(pid_t child) {
	int status;
	if (child < 0 || TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) != child || status != 0)
		abort();
}

// The child returns to the interrupted call.
static void handle_signal(int number) {
	int saved_errno = errno;
	unsigned count = signal_count++;
	check_file(count + (unsigned)number);
	if (count % 16 == 0 && !is_child) {
		pid_t child = _Fork();
		if (child == 0)
			is_child = 1;
		else
			wait_for_child(child);
	}
	errno = saved_errno;
}

static void *call_until_finished(void *first_index) {
	for (unsigned index = (unsigned)(size_t)first_index; !is_finished; index++) {
		check_file(index);
		if (is_child)
			check_file(index + 1), _exit(0);
	}
	if (is_child)
		_exit(0);
	return NULL;
}

static void run_threads(size_t thread_count, unsigned seconds) {
	pthread_t threads[THREAD_COUNT];
	is_finished = 0;
	for (size_t index = 0; index < thread_count; index++)
		if (pthread_create(&threads[index], NULL, call_until_finished, (void *)index) != 0)
			abort();
	for (unsigned step = 0; step < 200 * seconds; step++) {
		pthread_kill(threads[step % thread_count], SIGUSR1);
		usleep(5000);
		if (step % 50 == 0) {
			pid_t child = vfork();
			if (child == 0)
				check_file(step), _exit(0);
			wait_for_child(child);
		}
	}
	is_finished = 1;
	for (size_t index = 0; index < thread_count; index++)
		pthread_join(threads[index], NULL);
}

int main(int argument_count, char **arguments) {
	if (argument_count != 3 || chdir(arguments[1]) != 0 || sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL) != 0)
		return 2;
	run_threads(1, (unsigned)atoi(arguments[2]));
	run_threads(THREAD_COUNT, (unsigned)atoi(arguments[2]));
	return 0;
}
