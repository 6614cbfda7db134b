package posix

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/testfs"
)

// mappingAppenderSource appends records of over 2 MiB to one file, while its other threads load from, map and append to a second
// file. The mmap holds the process's mmap lock while it waits for the fill of a load. It prints the first append that is short or stalls.
const mappingAppenderSource = `#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define REQUIRE(condition) if (!(condition)) perror(#condition), exit(1)
enum { MAPPED_BYTES = 1 << 18, RECORD_BYTES = (2 << 20) + 100, RECORD_COUNT = 64 };
static atomic_int is_finished;
static volatile char *map_file(int descriptor) {
	void *mapping = mmap(0, MAPPED_BYTES, PROT_READ, MAP_SHARED, descriptor, 0);
	REQUIRE(mapping != MAP_FAILED);
	return mapping;
}
static void *load_pages(void *path) {
	for (volatile char *mapping = map_file(open(path, O_RDONLY)); !is_finished; usleep(1000)) (void)mapping[rand() % MAPPED_BYTES];
	return 0;
}
static void *create_mappings(void *path) {
	for (int descriptor = open(path, O_RDONLY); !is_finished; usleep(rand() % 2000)) munmap((void *)map_file(descriptor), MAPPED_BYTES);
	return 0;
}
static void *append_lines(void *path) {
	for (int descriptor = open(path, O_WRONLY | O_APPEND); !is_finished; usleep(50000)) REQUIRE(write(descriptor, "line\n", 5) == 5);
	return 0;
}
static long submit_write(aio_context_t context, int descriptor, struct iovec *record) {
	struct iocb block = {.aio_lio_opcode = IOCB_CMD_PWRITEV, .aio_fildes = descriptor, .aio_buf = (size_t)record, .aio_nbytes = 1, .aio_offset = MAPPED_BYTES}, *pointer = &block;
	struct io_event event;
	REQUIRE(syscall(SYS_io_submit, context, 1, &pointer) == 1 && syscall(SYS_io_getevents, context, 1, 1, &event, 0) == 1);
	return event.res;
}
int main(int argument_count, char **arguments) {
	const char *mode = arguments[3];
	int descriptor = open(arguments[1], strcmp(mode, "io_submit") ? O_WRONLY | O_APPEND : O_WRONLY);
	struct iovec record = {mmap(0, RECORD_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), RECORD_BYTES};
	madvise(record.iov_base, RECORD_BYTES, MADV_NOHUGEPAGE);
	memset(record.iov_base, 'x', RECORD_BYTES);
	aio_context_t context = 0;
	REQUIRE(strcmp(mode, "io_submit") || syscall(SYS_io_setup, 1, &context) == 0);
	void *(*functions[])(void *) = {load_pages, create_mappings, append_lines};
	pthread_t threads[3];
	for (int index = 0; index < 3; index++) REQUIRE(pthread_create(&threads[index], 0, functions[index], arguments[2]) == 0);
	for (int index = 1; index <= RECORD_COUNT && !is_finished; index++) {
		REQUIRE(index % 8 || ftruncate(descriptor, MAPPED_BYTES) == 0);
		REQUIRE(strcmp(mode, "absent pages") || madvise(record.iov_base, RECORD_BYTES, MADV_DONTNEED) == 0);
		usleep(rand() % 20000);
		time_t start = time(0);
		long length = context ? submit_write(context, descriptor, &record) : writev(descriptor, &record, 1);
		long seconds = time(0) - start;
		if (length != RECORD_BYTES || seconds >= 19) is_finished = printf("an append of %d bytes returned %ld after %ld s", RECORD_BYTES, length, seconds);
	}
	is_finished = 1;
	for (int index = 0; index < 3; index++) pthread_join(threads[index], 0);
}`

// runMappingAppenders runs mappingAppenderSource on two nodes, each of which maps the other's file.
func runMappingAppenders(t *testing.T, mode string) {
	testfs.SkipWithoutPrograms(t, "gcc")
	program := t.TempDir() + "/appender"
	compiler := exec.CommandContext(t.Context(), "gcc", "-pthread", "-x", "c", "-o", program, "-")
	compiler.Stdin = strings.NewReader(mappingAppenderSource)
	output, err := compiler.CombinedOutput()
	require.NoError(t, err, "%s", output)
	violations := make([]error, 2)
	testfs.NewSuite(t, 2).Run(mode, func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/0", make([]byte, 256*kib))
		testfs.WriteFile(t, a+"/1", make([]byte, 256*kib))
		testfs.RunConcurrently(t, 2, func(index int) error {
			directory := []string{a, b}[index]
			output, err := exec.CommandContext(t.Context(), program, fmt.Sprint(directory, "/", index), fmt.Sprint(directory, "/", 1-index), mode).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, output)
			} else if len(output) > 0 {
				violations[index] = errors.New(string(output))
			}
			return nil
		})
		require.NoError(t, errors.Join(violations...))
	})
}

func TestLargeAppendsBesideMmapStayWhole(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"writev", "io_submit"} {
		t.Run(call, func(t *testing.T) {
			runMappingAppenders(t, call)
		})
	}
}

// Unless the node has faulted them in, the kernel needs the mmap lock for these pages between two pieces.
func TestLargeAppendsFromAbsentPagesBesideMmapStayWhole(t *testing.T) {
	t.Parallel()
	runMappingAppenders(t, "absent pages")
}
