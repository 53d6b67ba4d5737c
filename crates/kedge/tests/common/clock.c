// For LD_PRELOAD: the process's wall clock is ten minutes ahead while its working folder has a file `later`.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && access("later", F_OK) == 0) {
        time->tv_sec += 600;
    }
    return result;
}
