// Preloaded into a key node: while the file `slow` is in its working folder, each read at an offset takes 10 ms more.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (access("slow", F_OK) == 0) usleep(10000);
    return real(fd, to, length, offset);
}
