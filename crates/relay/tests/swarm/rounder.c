// After SIGUSR1, or from the start if `ROUND_UP` is set, each thread that reads the clock rounds upwards.
#include <fenv.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile sig_atomic_t is_on;
static void turn_on(int signal) { is_on = 1; }
__attribute__((constructor)) static void begin(void) { is_on = !!getenv("ROUND_UP"); signal(SIGUSR1, turn_on); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (is_on) fesetround(FE_UPWARD);
    return syscall(SYS_clock_gettime, clock, time);
}
