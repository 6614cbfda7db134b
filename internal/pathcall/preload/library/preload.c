// The library that "leasefs exec" preloads. It copies a call with a path on a leasefs mount to shared memory, and the node's answer
// back. It makes the system call itself for any other path, and whenever the node declines. It checks no permission and caches nothing.
// internal/pathcall has the protocol.
//
// Every function is async-signal-safe, takes no lock, and leaves no descriptor open.

#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/fuse.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <time.h>
#include <unistd.h>

// On these, the C library's struct stat is the kernel's.
#if defined(__x86_64__) && defined(__LP64__)
#define PAUSE_CPU() __builtin_ia32_pause()
#elif defined(__aarch64__) && defined(__LP64__)
#define PAUSE_CPU() __asm__ volatile("yield")
#else
#error "leasefs exec supports only amd64 and arm64"
#endif

#define PROTOCOL_VERSION 0x6c667301
#define ATTACH_XATTR "system.leasefs.channel.attach."
#define SUBMIT_XATTR "system.leasefs.channel.submit"
#define MOUNTS_VARIABLE "LEASEFS_EXEC_MOUNTS"

enum { OPERATION_STAT = 1, OPERATION_ACCESS, OPERATION_READ_LINK, OPERATION_GET_XATTR, OPERATION_LIST_XATTRS };
enum { FLAG_FOLLOWS_LINK = 1, FLAG_HAS_UNPRIVILEGED_REAL_USER = 2 };
enum { STATE_WAITING, STATE_POLLING, STATE_CLOSED };
enum {
	DECLINED = -(1 << 20),
	MAX_XATTR_NAME_BYTES = 255,
	MAX_MOUNT_COUNT = 1024,
	OTHER_DEVICE_COUNT = 16,
	CHANNEL_COUNT = 64,
	// A thread whose channel the node has refused makes this many calls through the mount.
	CALLS_AFTER_REFUSAL = 256,
	// This exceeds a call that the node answers from its caches.
	SPIN_NANOSECONDS = 50000,
};

struct shared_memory {
	uint32_t version;
	_Atomic uint32_t call_sequence;
	uint64_t start_inode, mount_id;
	int32_t start_descriptor;
	uint32_t operation, flags, mode_or_buffer_bytes;
	uint16_t path_length, name_length;
	int32_t root_descriptor;
	char text[4560];

	_Atomic uint32_t reply_sequence, state;
	int32_t result;
	uint32_t padding;
	struct fuse_attr attributes;
	char data[3480];
};
_Static_assert(sizeof(struct shared_memory) == 8192 && offsetof(struct shared_memory, reply_sequence) == 4608, "the layout differs from the node's");

struct mount_point {
	// device is 0 until find_by_device has read it.
	_Atomic dev_t device;
	const char *path;
	size_t path_length;
};

// The fields after is_busy belong to the thread that has set it.
struct channel {
	// owner identifies a thread and a mount point, or is 0.
	_Alignas(64) _Atomic uint64_t owner;
	atomic_bool is_busy;
	unsigned skipped_call_count;
	struct shared_memory *memory;
};

struct call {
	uint32_t operation, flags, mode_or_buffer_bytes;
	int directory;
	const char *path, *xattr_name;
	// relative_path is the part of path below the start directory.
	const char *relative_path;
	size_t relative_length, name_length;
	// buffer gets the data of the answer.
	void *buffer;
	// status has the start directory's fields, and after OPERATION_STAT those of the result.
	struct statx status;
};

static struct mount_point *mount_points;
static size_t mount_point_count;
// A forked child has no shared memory, and finds channels zeroed. The child of vfork(2) shares them, as a thread does.
static struct channel *channels;

// MOUNTS_VARIABLE has a line for each mount point.
__attribute__((constructor)) static void load_mount_points(void) {
	const char *variable = getenv(MOUNTS_VARIABLE);
	if (variable == NULL)
		return;
	int saved_errno = errno;
	size_t channel_bytes = CHANNEL_COUNT * sizeof *channels, table_bytes = MAX_MOUNT_COUNT * sizeof *mount_points, count = 0;
	struct channel *new_channels = mmap(NULL, channel_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	mount_points = mmap(NULL, table_bytes + strlen(variable) + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (new_channels != MAP_FAILED && mount_points != MAP_FAILED && madvise(new_channels, channel_bytes, MADV_WIPEONFORK) == 0) {
		char *line = strcpy((char *)mount_points + table_bytes, variable);
		for (char *end; count < MAX_MOUNT_COUNT && (end = strchr(line, '\n')) != NULL; line = end + 1) {
			*end = '\0';
			mount_points[count++] = (struct mount_point){.path = line, .path_length = (size_t)(end - line)};
		}
		channels = new_channels, mount_point_count = count;
	}
	errno = saved_errno;
}

// stat_directory sends no FUSE request.
static bool stat_directory(int directory, const char *path, struct statx *status) {
	return syscall(SYS_statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, status) == 0 && S_ISDIR(status->stx_mode);
}

static dev_t get_device(const struct statx *status) { return makedev(status->stx_dev_major, status->stx_dev_minor); }

// find_by_device reads the mount points again for each new device, because a node can have been mounted again. A wrong result only costs time.
static const struct mount_point *find_by_device(dev_t device) {
	static _Atomic dev_t other_devices[OTHER_DEVICE_COUNT];
	static atomic_uint other_device_count;
	for (size_t index = 0; index < mount_point_count; index++)
		if (mount_points[index].device == device)
			return &mount_points[index];
	for (size_t index = 0; index < OTHER_DEVICE_COUNT; index++)
		if (other_devices[index] == device)
			return NULL;
	for (size_t index = 0; index < mount_point_count; index++) {
		struct statx status;
		if (stat_directory(AT_FDCWD, mount_points[index].path, &status) && (mount_points[index].device = get_device(&status)) == device)
			return &mount_points[index];
	}
	other_devices[other_device_count++ % OTHER_DEVICE_COUNT] = device;
	return NULL;
}

// find_start returns the mount point of the call's path, or NULL. The kernel resolves the start.
static const struct mount_point *find_start(struct call *call) {
	if (call->path[0] != '/') {
		call->relative_path = call->path;
		return stat_directory(call->directory, "", &call->status) ? find_by_device(get_device(&call->status)) : NULL;
	}
	const struct mount_point *found = NULL;
	for (const struct mount_point *m = mount_points; m < mount_points + mount_point_count; m++)
		if (strncmp(call->path, m->path, m->path_length) == 0 && call->path[m->path_length] == '/' && (found == NULL || m->path_length > found->path_length))
			found = m;
	if (found == NULL || !stat_directory(AT_FDCWD, found->path, &call->status))
		return NULL;
	call->relative_path = call->path + found->path_length + strspn(call->path + found->path_length, "/");
	return found;
}

// measure_strings returns false if the kernel would refuse one as too long.
static bool measure_strings(struct call *call) {
	call->relative_length = strnlen(call->relative_path, PATH_MAX), call->name_length = strnlen(call->xattr_name, MAX_XATTR_NAME_BYTES + 1);
	return (size_t)(call->relative_path - call->path) + call->relative_length < PATH_MAX && call->name_length <= MAX_XATTR_NAME_BYTES;
}

static void unmap_channel(struct channel *channel) {
	if (channel->memory != NULL)
		munmap(channel->memory, sizeof *channel->memory);
	channel->memory = NULL;
}

static void unmap_if_closed(struct channel *channel) {
	if (channel->memory != NULL && channel->memory->state == STATE_CLOSED)
		unmap_channel(channel);
}

// acquire_channel returns NULL in a signal handler that has interrupted a call, and if all channels are in use.
static struct channel *acquire_channel(uint64_t owner) {
	for (size_t index = 0; index < CHANNEL_COUNT; index++) {
		struct channel *channel = &channels[(owner + index) % CHANNEL_COUNT];
		if (channel->owner != owner)
			continue;
		if (atomic_exchange(&channel->is_busy, true))
			return NULL;
		if (channel->owner == owner) {
			unmap_if_closed(channel);
			return channel;
		}
		channel->is_busy = false;
	}
	// The first pass keeps the skipped_call_count of other threads.
	for (size_t index = 0; index < 2 * CHANNEL_COUNT; index++) {
		struct channel *channel = &channels[(owner + index) % CHANNEL_COUNT];
		if ((index < CHANNEL_COUNT && channel->owner != 0) || atomic_exchange(&channel->is_busy, true))
			continue;
		unmap_if_closed(channel);
		if (channel->memory == NULL) {
			channel->owner = owner;
			return channel;
		}
		channel->is_busy = false;
	}
	return NULL;
}

// create_memory returns the descriptor of the channel's new memory, or -1.
static int create_memory(struct channel *channel) {
	uint64_t size_limits[2]; // A file above RLIMIT_FSIZE would raise SIGXFSZ.
	if (syscall(SYS_prlimit64, 0, RLIMIT_FSIZE, NULL, size_limits) != 0 || size_limits[0] < sizeof *channel->memory)
		return -1;
	int descriptor = (int)syscall(SYS_memfd_create, "leasefs-exec", MFD_CLOEXEC | MFD_ALLOW_SEALING);
	if (descriptor < 0)
		return -1;
	if (syscall(SYS_fallocate, descriptor, 0, 0L, sizeof *channel->memory) == 0 && syscall(SYS_fcntl, descriptor, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) == 0) {
		void *address = mmap(NULL, sizeof *channel->memory, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
		channel->memory = address == MAP_FAILED ? NULL : address;
		if (channel->memory != NULL && madvise(address, sizeof *channel->memory, MADV_DONTFORK) == 0) {
			channel->memory->version = PROTOCOL_VERSION;
			return descriptor;
		}
		unmap_channel(channel);
	}
	syscall(SYS_close, descriptor);
	return -1;
}

// write_call returns the call's sequence number.
static uint32_t write_call(struct shared_memory *memory, const struct call *call) {
	memory->start_inode = call->status.stx_ino, memory->mount_id = call->status.stx_mnt_id;
	memory->start_descriptor = call->relative_path == call->path ? call->directory : -1;
	memory->operation = call->operation, memory->flags = call->flags, memory->mode_or_buffer_bytes = call->mode_or_buffer_bytes;
	memory->path_length = (uint16_t)call->relative_length, memory->name_length = (uint16_t)call->name_length;
	memcpy(memory->text, call->relative_path, call->relative_length);
	memcpy(memory->text + call->relative_length, call->xattr_name, call->name_length);
	return ++memory->call_sequence;
}

static int64_t get_nanoseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static bool spin_for_reply(struct shared_memory *memory, uint32_t sequence) {
	for (int64_t deadline = get_nanoseconds() + SPIN_NANOSECONDS; memory->reply_sequence != sequence; PAUSE_CPU())
		if (memory->state != STATE_POLLING || get_nanoseconds() > deadline)
			return false;
	return true;
}

// Signals are blocked while a thread uses its channel, as they are delayed during a system call.
static void set_signal_mask(const uint64_t *mask, uint64_t *previous) { syscall(SYS_rt_sigprocmask, SIG_SETMASK, mask, previous, sizeof *mask); }

static const uint64_t all_signals = UINT64_MAX;

// send_request can block, so it lets signals in. memory_descriptor is -1 for an attached channel.
static bool send_request(const struct mount_point *mount_point, int memory_descriptor, uint64_t *signal_mask) {
	char attach_name[] = ATTACH_XATTR "0000000000";
	for (int rest = memory_descriptor, index = sizeof attach_name - 2; rest > 0; rest /= 10)
		attach_name[index--] = (char)('0' + rest % 10);
	set_signal_mask(signal_mask, NULL);
	bool is_answered = syscall(SYS_getxattr, mount_point->path, memory_descriptor < 0 ? SUBMIT_XATTR : attach_name, NULL, 0L) == 0;
	set_signal_mask(&all_signals, signal_mask);
	return is_answered;
}

static void copy_attributes(struct statx *status, const struct fuse_attr *attributes) {
	status->stx_ino = attributes->ino, status->stx_size = attributes->size, status->stx_blocks = attributes->blocks;
	status->stx_mode = (uint16_t)attributes->mode, status->stx_nlink = attributes->nlink, status->stx_blksize = attributes->blksize;
	status->stx_uid = attributes->uid, status->stx_gid = attributes->gid;
	status->stx_rdev_major = major(attributes->rdev), status->stx_rdev_minor = minor(attributes->rdev);
	status->stx_atime = (struct statx_timestamp){.tv_sec = (int64_t)attributes->atime, .tv_nsec = attributes->atimensec};
	status->stx_mtime = (struct statx_timestamp){.tv_sec = (int64_t)attributes->mtime, .tv_nsec = attributes->mtimensec};
	status->stx_ctime = (struct statx_timestamp){.tv_sec = (int64_t)attributes->ctime, .tv_nsec = attributes->ctimensec};
	status->stx_attributes &= ~(uint64_t)STATX_ATTR_MOUNT_ROOT;
}

static long read_reply(const struct shared_memory *memory, struct call *call) {
	int32_t result = memory->result;
	if (result == 0 && call->operation == OPERATION_STAT)
		copy_attributes(&call->status, &memory->attributes);
	else if (result > 0 && call->mode_or_buffer_bytes > 0)
		memcpy(call->buffer, memory->data, (size_t)result);
	return result;
}

// exchange_call requires blocked signals.
static long exchange_call(const struct mount_point *mount_point, struct call *call, uint64_t *signal_mask) {
	uint64_t owner = (uint64_t)(mount_point - mount_points) << 32 | (uint64_t)syscall(SYS_gettid);
	struct channel *channel = acquire_channel(owner);
	if (channel == NULL)
		return DECLINED;
	long result = DECLINED;
	int memory_descriptor = -1, root_descriptor = -1;
	bool is_attaching = channel->memory == NULL;
	if (is_attaching && channel->skipped_call_count > 0) {
		channel->skipped_call_count--;
		channel->is_busy = false;
		return DECLINED;
	}
	if (is_attaching && (memory_descriptor = create_memory(channel)) >= 0)
		channel->memory->root_descriptor = root_descriptor = (int)syscall(SYS_openat, AT_FDCWD, mount_point->path, O_PATH | O_CLOEXEC);
	bool is_answered = false, is_forked = false;
	if (channel->memory != NULL) {
		uint32_t sequence = write_call(channel->memory, call);
		if (!(is_answered = spin_for_reply(channel->memory, sequence))) {
			is_answered = send_request(mount_point, memory_descriptor, signal_mask);
			is_forked = channel->owner != owner; // A signal handler has forked, and this is the child.
			is_answered = is_answered && !is_forked && channel->memory->reply_sequence == sequence;
		}
	}
	if (memory_descriptor >= 0)
		syscall(SYS_close, memory_descriptor);
	if (root_descriptor >= 0)
		syscall(SYS_close, root_descriptor);
	if (is_forked)
		return DECLINED;
	if (is_answered) {
		result = read_reply(channel->memory, call);
	} else {
		unmap_channel(channel);
		channel->skipped_call_count = is_attaching ? CALLS_AFTER_REFUSAL : 0;
	}
	channel->is_busy = false;
	return result;
}

// run_call returns DECLINED and keeps errno, or has the result and errno of the system call.
static long run_call(struct call *call) {
	if (mount_point_count == 0 || call->path == NULL || call->path[0] == '\0' || call->xattr_name == NULL)
		return DECLINED;
	int saved_errno = errno;
	long result = DECLINED;
	const struct mount_point *mount_point = find_start(call);
	if (mount_point != NULL && measure_strings(call)) {
		uint64_t signal_mask;
		set_signal_mask(&all_signals, &signal_mask);
		result = exchange_call(mount_point, call, &signal_mask);
		set_signal_mask(&signal_mask, NULL);
	}
	bool has_failed = result < 0 && result != DECLINED;
	errno = has_failed ? (int)-result : saved_errno;
	return has_failed ? -1 : result;
}

static struct call describe_call(uint32_t operation, int directory, const char *path, int flags) {
	return (struct call){.operation = operation, .flags = flags & AT_SYMLINK_NOFOLLOW ? 0 : FLAG_FOLLOWS_LINK, .directory = directory, .path = path, .xattr_name = ""};
}

static long run_buffer_call(struct call *call, void *buffer, size_t buffer_bytes) {
	call->buffer = buffer, call->mode_or_buffer_bytes = (uint32_t)buffer_bytes;
	return buffer_bytes > INT_MAX || (buffer == NULL && buffer_bytes > 0) ? DECLINED : run_call(call);
}

// The C library's headers declare the arguments as never NULL, and some have other types. So the functions get their symbols by name.
#define EXPORT(symbol) __asm__(symbol) __attribute__((visibility("default")))
#define ALIAS(symbol, target) extern __typeof__(preload_##target) alias_##symbol __asm__(#symbol) __attribute__((visibility("default"), alias(#target)))

// AddressSanitizer ends a program if any library precedes its own, which could replace malloc. This one does not.
const char *get_sanitizer_options(void) EXPORT("__asan_default_options");
const char *get_sanitizer_options(void) { return "verify_asan_link_order=0"; }

enum { STAT_FLAGS = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH };

int preload_statx(int, const char *, int, unsigned, struct statx *) EXPORT("statx");
int preload_statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
	struct call call = describe_call(OPERATION_STAT, directory, path, flags);
	bool is_supported = (flags & ~STAT_FLAGS) == 0 && (mask & ~(STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID)) == 0 && (mask & STATX_BASIC_STATS) != 0;
	long result = is_supported && status != NULL ? run_call(&call) : DECLINED;
	if (result == 0)
		*status = call.status;
	return (int)(result != DECLINED ? result : syscall(SYS_statx, directory, path, flags, mask, status));
}

static int stat_at(int directory, const char *path, struct stat *status, int flags) {
	struct call call = describe_call(OPERATION_STAT, directory, path, flags);
	long result = (flags & ~STAT_FLAGS) == 0 && status != NULL ? run_call(&call) : DECLINED;
	const struct statx *s = &call.status;
	if (result == 0)
		*status = (struct stat){
			.st_dev = get_device(s), .st_rdev = makedev(s->stx_rdev_major, s->stx_rdev_minor),
			.st_ino = s->stx_ino, .st_mode = s->stx_mode, .st_nlink = s->stx_nlink, .st_uid = s->stx_uid, .st_gid = s->stx_gid,
			.st_size = (off_t)s->stx_size, .st_blksize = (blksize_t)s->stx_blksize, .st_blocks = (blkcnt_t)s->stx_blocks,
			.st_atim = {s->stx_atime.tv_sec, s->stx_atime.tv_nsec}, .st_mtim = {s->stx_mtime.tv_sec, s->stx_mtime.tv_nsec},
			.st_ctim = {s->stx_ctime.tv_sec, s->stx_ctime.tv_nsec},
		};
	return (int)(result != DECLINED ? result : syscall(SYS_newfstatat, directory, path, status, flags));
}

int preload_fstatat(int, const char *, struct stat *, int) EXPORT("fstatat");
int preload_fstatat(int directory, const char *path, struct stat *status, int flags) { return stat_at(directory, path, status, flags); }
ALIAS(fstatat64, fstatat);

int preload_stat(const char *, struct stat *) EXPORT("stat");
int preload_stat(const char *path, struct stat *status) { return stat_at(AT_FDCWD, path, status, 0); }
ALIAS(stat64, stat);

int preload_lstat(const char *, struct stat *) EXPORT("lstat");
int preload_lstat(const char *path, struct stat *status) { return stat_at(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); }
ALIAS(lstat64, lstat);

// Programs that were built for glibc 2.32 or earlier call these. Every version is the same structure.
int preload___fxstatat(int, int, const char *, struct stat *, int) EXPORT("__fxstatat");
int preload___fxstatat(int version __attribute__((unused)), int directory, const char *path, struct stat *status, int flags) {
	return stat_at(directory, path, status, flags);
}
ALIAS(__fxstatat64, __fxstatat);

int preload___xstat(int, const char *, struct stat *) EXPORT("__xstat");
int preload___xstat(int version __attribute__((unused)), const char *path, struct stat *status) { return stat_at(AT_FDCWD, path, status, 0); }
ALIAS(__xstat64, __xstat);

int preload___lxstat(int, const char *, struct stat *) EXPORT("__lxstat");
int preload___lxstat(int version __attribute__((unused)), const char *path, struct stat *status) { return stat_at(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); }
ALIAS(__lxstat64, __lxstat);

static int access_at(int directory, const char *path, int mode, int flags) {
	struct call call = describe_call(OPERATION_ACCESS, directory, path, flags);
	call.mode_or_buffer_bytes = (uint32_t)mode;
	if ((flags & AT_EACCESS) == 0 && syscall(SYS_getuid) != 0)
		call.flags |= FLAG_HAS_UNPRIVILEGED_REAL_USER;
	long result = (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) == 0 && (mode & ~(R_OK | X_OK)) == 0 ? run_call(&call) : DECLINED;
	return (int)(result != DECLINED ? result : syscall(flags == 0 ? SYS_faccessat : SYS_faccessat2, directory, path, mode, flags));
}

int preload_faccessat(int, const char *, int, int) EXPORT("faccessat");
int preload_faccessat(int directory, const char *path, int mode, int flags) { return access_at(directory, path, mode, flags); }

int preload_access(const char *, int) EXPORT("access");
int preload_access(const char *path, int mode) { return access_at(AT_FDCWD, path, mode, 0); }

static ssize_t read_link_at(int directory, const char *path, char *buffer, size_t buffer_bytes) {
	struct call call = describe_call(OPERATION_READ_LINK, directory, path, AT_SYMLINK_NOFOLLOW);
	long result = buffer_bytes > 0 ? run_buffer_call(&call, buffer, buffer_bytes) : DECLINED;
	return result != DECLINED ? result : syscall(SYS_readlinkat, directory, path, buffer, buffer_bytes);
}

ssize_t preload_readlinkat(int, const char *, char *, size_t) EXPORT("readlinkat");
ssize_t preload_readlinkat(int directory, const char *path, char *buffer, size_t buffer_bytes) { return read_link_at(directory, path, buffer, buffer_bytes); }

ssize_t preload_readlink(const char *, char *, size_t) EXPORT("readlink");
ssize_t preload_readlink(const char *path, char *buffer, size_t buffer_bytes) { return read_link_at(AT_FDCWD, path, buffer, buffer_bytes); }

static ssize_t get_xattr(const char *path, const char *name, void *buffer, size_t buffer_bytes, int flags) {
	struct call call = describe_call(OPERATION_GET_XATTR, AT_FDCWD, path, flags);
	call.xattr_name = name;
	long result = name != NULL && name[0] != '\0' ? run_buffer_call(&call, buffer, buffer_bytes) : DECLINED;
	return result != DECLINED ? result : syscall(flags == 0 ? SYS_getxattr : SYS_lgetxattr, path, name, buffer, buffer_bytes);
}

ssize_t preload_getxattr(const char *, const char *, void *, size_t) EXPORT("getxattr");
ssize_t preload_getxattr(const char *path, const char *name, void *buffer, size_t buffer_bytes) { return get_xattr(path, name, buffer, buffer_bytes, 0); }

ssize_t preload_lgetxattr(const char *, const char *, void *, size_t) EXPORT("lgetxattr");
ssize_t preload_lgetxattr(const char *path, const char *name, void *buffer, size_t buffer_bytes) {
	return get_xattr(path, name, buffer, buffer_bytes, AT_SYMLINK_NOFOLLOW);
}

static ssize_t list_xattrs(const char *path, char *buffer, size_t buffer_bytes, int flags) {
	struct call call = describe_call(OPERATION_LIST_XATTRS, AT_FDCWD, path, flags);
	long result = run_buffer_call(&call, buffer, buffer_bytes);
	return result != DECLINED ? result : syscall(flags == 0 ? SYS_listxattr : SYS_llistxattr, path, buffer, buffer_bytes);
}

ssize_t preload_listxattr(const char *, char *, size_t) EXPORT("listxattr");
ssize_t preload_listxattr(const char *path, char *buffer, size_t buffer_bytes) { return list_xattrs(path, buffer, buffer_bytes, 0); }

ssize_t preload_llistxattr(const char *, char *, size_t) EXPORT("llistxattr");
ssize_t preload_llistxattr(const char *path, char *buffer, size_t buffer_bytes) { return list_xattrs(path, buffer, buffer_bytes, AT_SYMLINK_NOFOLLOW); }
