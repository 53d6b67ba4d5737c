// Preloaded into a server: a disk that fails, is slow, or loses what was not synced.
// DISK_KNOBS names a file with the numbers below, which may change at any time. DISK_PATH is the folder that stands for the disk.
// With DISK_UNDO, each write first notes in that folder what it replaces, and a sync drops the notes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *it; it ? it : (it = dlsym(RTLD_NEXT, #name)); })

// Failures are in thousandths, and only of files whose path has `only` in it.
static volatile struct { int64_t reads, writes, syncs, sync_ms, from, to; char only[128]; } *knobs;
static const char *disk, *undo;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    disk = getenv("DISK_PATH"), undo = getenv("DISK_UNDO");
    knobs = mmap(NULL, sizeof *knobs, PROT_READ, MAP_SHARED, open(getenv("DISK_KNOBS"), O_RDONLY | O_CLOEXEC), 0);
    srandom(getpid());
}

// 0: not on the disk. 1: on it. 2: on it, and subject to failures.
static int kind(int fd, struct stat *file) {
    char link[32], path[4096] = "";
    if (!disk || fstat(fd, file) || !(S_ISREG(file->st_mode) || S_ISDIR(file->st_mode))) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    size_t length = strlen(disk);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, disk, length) || (path[length] && path[length] != '/')) return 0;
    return 1 + !!strstr(path, (const char *)knobs->only);
}

static int fails(int on, int64_t thousandths) { return on == 2 && random() % 1000 < thousandths; }

static void note(int fd, struct stat *file, int64_t offset, int64_t length) {
    if (!undo) return;
    char path[4096], link[32];
    int64_t kept = offset >= file->st_size ? 0 : offset + length > file->st_size ? file->st_size - offset : length;
    char *record = calloc(1, 24 + kept);
    memcpy(record, (int64_t[]){file->st_size, offset, kept}, 24);
    if (kept) {
        sprintf(link, "/proc/self/fd/%d", fd);
        int from = open(link, O_RDONLY);
        REAL(pread64)(from, record + 24, kept, offset), close(from);
    }
    sprintf(path, "%s/%lu-%lu", undo, file->st_dev, file->st_ino);
    int to = open(path, O_WRONLY | O_CREAT | O_APPEND | (file->st_size ? 0 : O_TRUNC), 0600);
    REAL(write)(to, record, 24 + kept), close(to), free(record);
}

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    struct stat file;
    int is_within = !knobs->to || (offset < knobs->to && offset + (int64_t)length > knobs->from);
    if (knobs->reads && is_within && fails(kind(fd, &file), knobs->reads)) return errno = EIO, -1;
    return REAL(pread64)(fd, to, length, offset);
}

ssize_t pwrite64(int fd, const void *from, size_t length, off64_t offset) {
    struct stat file;
    int on = kind(fd, &file), is_failed = fails(on, knobs->writes);
    if (!on) return REAL(pwrite64)(fd, from, length, offset);
    pthread_mutex_lock(&lock);
    note(fd, &file, offset, length);
    ssize_t done = REAL(pwrite64)(fd, from, is_failed ? random() % (length + 1) : length, offset);
    pthread_mutex_unlock(&lock);
    return is_failed ? (errno = EIO, -1) : done;
}

ssize_t write(int fd, const void *from, size_t length) {
    struct stat file;
    int on = kind(fd, &file);
    if (!on) return REAL(write)(fd, from, length);
    if (fails(on, knobs->writes)) return errno = EIO, -1;
    pthread_mutex_lock(&lock);
    note(fd, &file, fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR), length);
    ssize_t done = REAL(write)(fd, from, length);
    pthread_mutex_unlock(&lock);
    return done;
}

static int sync_with(int (*real)(int), int fd) {
    struct stat file;
    char path[4096];
    int on = kind(fd, &file);
    if (!on) return real(fd);
    for (int waited = 0; on == 2 && waited < knobs->sync_ms; waited += 2) usleep(2000);
    if (fails(on, knobs->syncs)) return errno = EIO, -1;
    if (!undo) return real(fd);
    sprintf(path, "%s/%lu-%lu", undo, file.st_dev, file.st_ino);
    pthread_mutex_lock(&lock), unlink(path), pthread_mutex_unlock(&lock);
    return 0;
}

int fsync(int fd) { return sync_with(REAL(fsync), fd); }
int fdatasync(int fd) { return sync_with(REAL(fdatasync), fd); }
