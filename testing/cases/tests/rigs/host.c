// Preloaded into one server: its clocks, its disk and its route to the other servers. hosts.py turns the knobs.
//
// HOST_KNOBS   a file that holds `struct knobs`
// HOST_DISK    the folder that stands for the disk
// HOST_SHADOW  if set, each sync copies what it makes durable into this folder, from which hosts.py rebuilds the disk
// HOST_RELAY   if set, a dial of port 17000 + n goes to this port + n
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name) ({ static __typeof__(name) *it; it ? it : (it = dlsym(RTLD_NEXT, #name)); })
#define SECOND 1000000000LL
#define FILES 4096

struct pace { int64_t from, shown, thousandths, wall_ahead, wall_keeps_pace; };
struct range { int64_t low, high; };
static volatile struct knobs {
    int64_t turn;
    struct pace paces[2];
    int64_t failing_reads, failing_writes, failing_syncs, sync_us, sync_jitter_us, is_full;
    char only[120];
    struct { uint64_t file; struct range dirty, syncing; } files[FILES];
} *knobs;
static const char *disk, *shadow, *relay;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int syncs_running[FILES];

__attribute__((constructor)) static void begin(void) {
    disk = getenv("HOST_DISK"), shadow = getenv("HOST_SHADOW"), relay = getenv("HOST_RELAY");
    int fd = open(getenv("HOST_KNOBS"), O_RDWR);
    void *map = mmap(NULL, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (map == MAP_FAILED) abort();
    knobs = map, close(fd), srandom(getpid());
}

static int64_t true_time(clockid_t clock) {
    struct timespec it;
    NEXT(clock_gettime)(clock, &it);
    return it.tv_sec * SECOND + it.tv_nsec;
}

static int64_t error_of(clockid_t clock) {
    if (!knobs) return 0;
    struct pace it = *(struct pace *)&knobs->paces[knobs->turn & 1];
    int64_t run = it.thousandths == 1000 ? 0 : true_time(CLOCK_MONOTONIC) - it.from;
    int64_t gained = (__int128)run * (it.thousandths - 1000) / 1000;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return it.wall_ahead + (it.wall_keeps_pace ? 0 : gained);
    return it.shown - it.from + gained;
}

int clock_gettime(clockid_t clock, struct timespec *to) {
    if (clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) return NEXT(clock_gettime)(clock, to);
    static __thread int64_t last;
    int64_t shown = true_time(clock) + error_of(clock);
    if (clock == CLOCK_MONOTONIC) shown = last = shown > last ? shown : last;
    *to = (struct timespec){shown / SECOND, shown % SECOND};
    return 0;
}

// A timed wait names its end by the clock that the process sees.
long syscall(long number, ...) {
    long a[6];
    va_list rest;
    va_start(rest, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(rest, long);
    va_end(rest);
    struct timespec end, *given = (void *)a[3];
    if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK & 127) == FUTEX_WAIT_BITSET && given && given->tv_sec < 4000000000) {
        int64_t at = given->tv_sec * SECOND + given->tv_nsec - error_of(a[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC);
        if (at < 0) at = 0;
        end = (struct timespec){at / SECOND, at % SECOND}, a[3] = (long)&end;
    }
    return NEXT(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

int connect(int fd, const struct sockaddr *to, socklen_t length) {
    struct sockaddr_in other;
    int type = 0;
    socklen_t size = sizeof type;
    if (relay && to->sa_family == AF_INET && !getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &size) && type == SOCK_STREAM) {
        other = *(struct sockaddr_in *)to;
        int port = ntohs(other.sin_port) - 17000;
        if (port >= 0 && port < 300) other.sin_port = htons(atoi(relay) + port), to = (void *)&other;
    }
    return NEXT(connect)(fd, to, length);
}

// 0: not on the disk. 1: on it. 2: on it, and subject to faults.
static int kind(int fd, struct stat *file) {
    char link[32], path[4096] = "";
    if (!knobs || !disk || fd < 3 || fstat(fd, file) || !(S_ISREG(file->st_mode) || S_ISDIR(file->st_mode))) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    size_t length = strlen(disk);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, disk, length) || (path[length] && path[length] != '/')) return 0;
    return 1 + !!strstr(path, (const char *)knobs->only);
}

static int fails(int on, int64_t thousandths) { return on == 2 && random() % 1000 < thousandths; }

static int place_of(struct stat *file) {
    uint64_t key = (uint64_t)file->st_dev << 40 ^ file->st_ino;
    int unused = -1;
    for (int at = 0; at < FILES; at++) {
        if (knobs->files[at].file == key) return at;
        if (unused < 0 && !knobs->files[at].dirty.high && !knobs->files[at].syncing.high && !syncs_running[at]) unused = at;
        if (!knobs->files[at].file) break;
    }
    if (unused < 0) abort();
    return knobs->files[unused].file = key, unused;
}

static void widen(volatile struct range *it, int64_t low, int64_t high) {
    if (high <= low) return;
    if (!it->high || low < it->low) it->low = low;
    if (high > it->high) it->high = high;
}

static ssize_t put(int fd, const void *from, size_t length, off64_t offset) {
    struct stat file;
    int on = kind(fd, &file);
    if (on == 2 && knobs->is_full) return errno = ENOSPC, -1;
    if (fails(on, on ? knobs->failing_writes : 0)) return errno = EIO, -1;
    if (on && shadow) {
        int64_t at = offset >= 0 ? offset : fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
        pthread_mutex_lock(&lock);
        widen(&knobs->files[place_of(&file)].dirty, at, at + length);
    }
    ssize_t done = offset < 0 ? NEXT(write)(fd, from, length) : NEXT(pwrite64)(fd, from, length, offset);
    int why = errno;
    if (on && shadow) pthread_mutex_unlock(&lock);
    return errno = why, done;
}

ssize_t write(int fd, const void *from, size_t length) { return put(fd, from, length, -1); }
ssize_t pwrite64(int fd, const void *from, size_t length, off64_t offset) { return put(fd, from, length, offset); }

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    struct stat file;
    if (knobs && knobs->failing_reads && fails(kind(fd, &file), knobs->failing_reads)) return errno = EIO, -1;
    return NEXT(pread64)(fd, to, length, offset);
}

static void keep_names(const char *link, const char *path) {
    char draft[4200];
    sprintf(draft, "%s.%d", path, gettid());
    FILE *list = fopen(draft, "we");
    DIR *folder = opendir(link);
    if (!list || !folder) abort();
    struct stat file;
    for (struct dirent *it; (it = readdir(folder));)
        if (it->d_name[0] != '.' && !fstatat(dirfd(folder), it->d_name, &file, AT_SYMLINK_NOFOLLOW))
            fprintf(list, "%c %lu-%lu %s\n", S_ISDIR(file.st_mode) ? 'd' : 'f', file.st_dev, file.st_ino, it->d_name);
    closedir(folder), fclose(list), rename(draft, path);
}

static void keep_bytes(const char *link, const char *path, struct range range, int64_t size) {
    int from = open(link, O_RDONLY | O_CLOEXEC), to = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (from < 0 || to < 0) abort();
    char *part = malloc(1 << 16);
    for (ssize_t got; range.low < range.high; range.low += got) {
        int64_t left = range.high - range.low;
        if ((got = NEXT(pread64)(from, part, left < 1 << 16 ? left : 1 << 16, range.low)) <= 0) break;
        NEXT(pwrite64)(to, part, got, range.low);
    }
    struct stat now, kept;
    fstat(from, &now), fstat(to, &kept);
    if (kept.st_size > now.st_size || kept.st_size < size) ftruncate(to, size < now.st_size ? size : now.st_size);
    free(part), close(from), close(to);
}

static int sync_with(int (*real)(int), int fd) {
    struct stat file;
    char link[32], path[4096];
    int on = kind(fd, &file), at = 0, is_failed;
    if (!on) return real(fd);
    pthread_mutex_lock(&lock);
    fstat(fd, &file), syncs_running[at = place_of(&file)]++;
    widen(&knobs->files[at].syncing, knobs->files[at].dirty.low, knobs->files[at].dirty.high);
    knobs->files[at].dirty.high = 0;
    struct range range = {knobs->files[at].syncing.low, knobs->files[at].syncing.high};
    pthread_mutex_unlock(&lock);
    int64_t began = true_time(CLOCK_MONOTONIC), extra = random() % (knobs->sync_jitter_us + 1), left;
    while (on == 2 && (left = knobs->sync_us + extra - (true_time(CLOCK_MONOTONIC) - began) / 1000) > 0) usleep(left < 5000 ? left : 5000);
    if (!(is_failed = fails(on, knobs->failing_syncs)) && shadow) {
        sprintf(link, "/proc/self/fd/%d", fd), sprintf(path, "%s/%lu-%lu", shadow, file.st_dev, file.st_ino);
        S_ISDIR(file.st_mode) ? keep_names(link, path) : keep_bytes(link, path, range, file.st_size);
    }
    pthread_mutex_lock(&lock);
    if (!--syncs_running[at] && !is_failed) knobs->files[at].syncing.high = 0;
    pthread_mutex_unlock(&lock);
    return is_failed ? (errno = EIO, -1) : 0;
}

int fsync(int fd) { return sync_with(NEXT(fsync), fd); }
int fdatasync(int fd) { return sync_with(NEXT(fdatasync), fd); }
