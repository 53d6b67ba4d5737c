/* Preloaded into a server: the clocks and the disk as a hostile host presents them. shim.rs is the other side.
 *
 * KEDGE_LAB_CONTROL names a file of settings that the lab changes while the server runs.
 * KEDGE_LAB_UNDO, if set, names a log of how to undo each write, and of which writes were synced. */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NANOS 1000000000LL

/* The C library's own function of this name. */
#define REAL(name) ({ static typeof(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

struct settings {
    int64_t real_anchor, fake_anchor; /* monotonic nanoseconds that correspond */
    int64_t rate_permille;
    int64_t wall_offset;
    int64_t disk_full, disk_stalled, reads_fail;
};

/* The lab fills the slot that is not in use, then switches to it. */
static const struct control {
    int64_t in_use;
    struct settings slots[2];
} *control;

static int undo_log = -1;

/* A write's entry is followed by the `saved` bytes that it replaced. A sync's has size -1, and covers the file's
 * entries that start before `offset` in the log. The birth time tells a reused inode from its old self. */
struct undo_entry {
    int64_t inode, born, size, offset, saved;
};

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("KEDGE_LAB_CONTROL");
    if (!path) return;
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, fd, 0);
    if (mapped == MAP_FAILED) abort();
    close(fd);
    control = mapped;
    if ((path = getenv("KEDGE_LAB_UNDO")) && (undo_log = open(path, O_WRONLY | O_APPEND | O_CLOEXEC)) < 0) abort();
}

static struct settings settings(void) {
    if (!control) return (struct settings){.rate_permille = 1000};
    return control->slots[__atomic_load_n(&control->in_use, __ATOMIC_ACQUIRE) & 1];
}

static int64_t nanos(const struct timespec *time) { return time->tv_sec * NANOS + time->tv_nsec; }

static struct timespec timespec(int64_t nanos) {
    return nanos < 0 ? (struct timespec){0} : (struct timespec){nanos / NANOS, nanos % NANOS};
}

static int is_wall(clockid_t clock) { return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE; }

/* What the server sees when the clock really reads `real`. */
static int64_t shown(clockid_t clock, int64_t real) {
    struct settings now = settings();
    int64_t drift = now.fake_anchor - now.real_anchor;
    if (now.rate_permille != 1000) {
        struct timespec monotonic = timespec(real);
        if (clock != CLOCK_MONOTONIC) REAL(clock_gettime)(CLOCK_MONOTONIC, &monotonic);
        int64_t elapsed = nanos(&monotonic) - now.real_anchor;
        drift += elapsed / 1000 * now.rate_permille - elapsed;
    }
    return real + drift + (is_wall(clock) ? now.wall_offset : 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime)(clock, time);
    int counts_cpu = clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
    if (result == 0 && !counts_cpu) *time = timespec(shown(clock, nanos(time)));
    return result;
}

/* Rust's timed waits give the kernel a deadline on the clock that they see, so it is moved to the real one. */
long syscall(long number, ...) {
    long arg[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) arg[i] = va_arg(list, long);
    va_end(list);
    struct timespec deadline, *asked = (struct timespec *)arg[3];
    int timed_wait = number == SYS_futex && ((int)arg[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && asked;
    if (timed_wait && asked->tv_sec < INT64_MAX / NANOS / 2) {
        clockid_t clock = arg[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        REAL(clock_gettime)(clock, &deadline);
        deadline = timespec(nanos(asked) - shown(clock, nanos(&deadline)) + nanos(&deadline));
        arg[3] = (long)&deadline;
    }
    return REAL(syscall)(number, arg[0], arg[1], arg[2], arg[3], arg[4], arg[5]);
}

/* Every regular file counts as the disk, apart from the standard streams. */
static int on_disk(int fd, struct undo_entry *entry) {
    struct statx file;
    unsigned wanted = STATX_BASIC_STATS | STATX_BTIME;
    if (fd <= 2 || statx(fd, "", AT_EMPTY_PATH, wanted, &file) || !S_ISREG(file.stx_mode)) return 0;
    int64_t born = file.stx_mask & STATX_BTIME ? file.stx_btime.tv_sec * NANOS + file.stx_btime.tv_nsec : 0;
    *entry = (struct undo_entry){.inode = file.stx_ino, .born = born, .size = file.stx_size};
    return 1;
}

/* The store reads at offsets. Files that are read whole, as the configuration is, stay readable. */
ssize_t pread64(int fd, void *into, size_t length, off64_t offset) {
    struct undo_entry entry;
    if (settings().reads_fail && on_disk(fd, &entry)) return errno = EIO, -1;
    return REAL(pread64)(fd, into, length, offset);
}

/* The server may have opened the file for writing only, so old bytes are read through /proc. */
static ssize_t read_old(int fd, void *into, size_t length, off_t offset) {
    char path[32] = "/proc/self/fd/", *end = path + 14;
    int unit = 1;
    while (fd / unit >= 10) unit *= 10;
    for (; unit; unit /= 10) *end++ = '0' + fd / unit % 10;
    int readable = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t got = REAL(pread64)(readable, into, length, offset);
    close(readable);
    return got < 0 ? 0 : got;
}

/* Called before `length` bytes change at `offset` (-1: at the file's position). Returns 0 to fail the call. */
static int may_change(int fd, off_t offset, size_t length, int needs_space) {
    struct undo_entry entry;
    int full = needs_space && settings().disk_full;
    if ((!full && undo_log < 0) || !on_disk(fd, &entry)) return 1;
    if (full) return errno = ENOSPC, 0;
    if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? entry.size : lseek(fd, 0, SEEK_CUR);
    size_t existing = offset < entry.size ? entry.size - offset : 0;
    if (existing > length) existing = length;
    void *old = existing ? malloc(existing) : NULL;
    entry.offset = offset;
    entry.saved = old ? read_old(fd, old, existing, offset) : 0;
    struct iovec parts[] = {{&entry, sizeof entry}, {old, entry.saved}};
    REAL(writev)(undo_log, parts, 2);
    free(old);
    return 1;
}

static size_t total(const struct iovec *parts, int count) {
    size_t sum = 0;
    for (int i = 0; i < count; i++) sum += parts[i].iov_len;
    return sum;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return may_change(fd, -1, length, 1) ? REAL(write)(fd, bytes, length) : -1;
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    return may_change(fd, -1, total(parts, count), 1) ? REAL(writev)(fd, parts, count) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return may_change(fd, offset, length, 1) ? REAL(pwrite64)(fd, bytes, length, offset) : -1;
}

ssize_t pwritev64(int fd, const struct iovec *parts, int count, off64_t offset) {
    return may_change(fd, offset, total(parts, count), 1) ? REAL(pwritev64)(fd, parts, count, offset) : -1;
}

int ftruncate64(int fd, off64_t length) {
    return may_change(fd, length, SIZE_MAX, 0) ? REAL(ftruncate64)(fd, length) : -1;
}

ssize_t pread(int, void *, size_t, off_t) __attribute__((alias("pread64")));
ssize_t pwrite(int, const void *, size_t, off_t) __attribute__((alias("pwrite64")));
ssize_t pwritev(int, const struct iovec *, int, off_t) __attribute__((alias("pwritev64")));
int ftruncate(int, off_t) __attribute__((alias("ftruncate64")));

/* A sync covers the writes made before it began, and counts only once it has returned. */
static int synced(int fd, int (*sync)(int)) {
    while (settings().disk_stalled) usleep(10000);
    struct undo_entry entry;
    struct stat log;
    if (undo_log < 0 || !on_disk(fd, &entry) || fstat(undo_log, &log)) return sync(fd);
    if (sync(fd)) return -1;
    entry.size = -1;
    entry.offset = log.st_size;
    REAL(write)(undo_log, &entry, sizeof entry);
    return 0;
}

int fsync(int fd) { return synced(fd, REAL(fsync)); }

int fdatasync(int fd) { return synced(fd, REAL(fdatasync)); }
