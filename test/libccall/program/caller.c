// Makes one call for each line of its input, and prints "RESULT ERRNO OUTPUT". A line has a function of the C library or a system call's number,
// and then arguments: an integer, "x" and the hexadecimal bytes of an input, or "o" and the size of the output buffer.

#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MAX_ARGUMENT_COUNT = 6, BUFFER_BYTES = 16384 };

int main(void) {
	static char line[4 * BUFFER_BYTES], inputs[MAX_ARGUMENT_COUNT][BUFFER_BYTES];
	static unsigned char output[BUFFER_BYTES];
	while (fgets(line, sizeof line, stdin) != NULL) {
		char *name = strtok(line, " \n"), *word;
		long a[MAX_ARGUMENT_COUNT] = {0}, output_bytes = 0, result;
		for (int index = 0; index < MAX_ARGUMENT_COUNT && (word = strtok(NULL, " \n")) != NULL; index++) {
			if (word[0] == 'x') {
				char *end = inputs[index];
				for (word++; word[0] != '\0'; word += 2)
					*end++ = (char)strtol((char[]){word[0], word[1], '\0'}, NULL, 16);
				*end = '\0', a[index] = (long)inputs[index];
			} else if (word[0] == 'o') {
				output_bytes = atol(word + 1), a[index] = (long)output;
			} else {
				a[index] = atol(word);
			}
		}
		long (*function)(long, long, long, long, long, long) = isdigit(name[0]) ? NULL : dlsym(RTLD_DEFAULT, name);
		memset(output, 0xaa, (size_t)output_bytes);
		errno = 0;
		result = isdigit(name[0]) ? syscall(atol(name), a[0], a[1], a[2], a[3], a[4], a[5]) : function(a[0], a[1], a[2], a[3], a[4], a[5]);
		int error = errno;
		if (strcmp(name, "fork") == 0 && (int)result > 0) // The child reads the next lines, until it calls exit.
			waitpid((int)result, NULL, 0);
		printf("%d %d x", (int)result, error);
		for (long index = 0; index < output_bytes; index++)
			printf("%02x", output[index]);
		putchar('\n');
		fflush(stdout);
	}
	return 0;
}
