/* Preloaded into a node, it moves the wall clock, slows the disk and makes it fail, as the numbers in the file QUIRKS say. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

/* The last four are chances in a thousand, and hold only in a node's own folder. A negative one makes such calls hang. */
static struct { long clock_seconds, sync_millis, read_millis, bad_sync, bad_read, bad_write, bad_name; } none, *quirks = &none;

#define REAL(name) static typeof(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void attach(void) {
    int file = getenv("QUIRKS") ? open(getenv("QUIRKS"), O_RDONLY) : -1;
    if (file >= 0) quirks = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0), close(file);
    srandom(getpid());
}

/* It ends early once the fault is healed. */
static void linger(volatile long *millis) {
    for (long waited = 0; waited < *millis; waited += 5) usleep(5000);
}

static int fails_at(const char *path, volatile long *chance, int error) {
    if (!*chance || !strstr(path, ".data/")) return 0;
    while (*chance < 0) { /* It takes no CPU meanwhile, as in the kernel. The fault holds the lock. */
        int file = open(getenv("QUIRKS"), O_RDONLY);
        flock(file, LOCK_SH), close(file);
    }
    return random() % 1000 < *chance && (errno = error);
}

static int fails(int file, volatile long *chance, int error) {
    if (!*chance) return 0;
    char link[40], path[400] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && fails_at(path, chance, error);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += quirks->clock_seconds;
    return result;
}

int fsync(int file) { REAL(fsync); linger(&quirks->sync_millis); return fails(file, &quirks->bad_sync, EIO) ? -1 : real(file); }
int fdatasync(int file) { REAL(fdatasync); linger(&quirks->sync_millis); return fails(file, &quirks->bad_sync, EIO) ? -1 : real(file); }
ssize_t read(int file, void *to, size_t size) { REAL(read); return fails(file, &quirks->bad_read, EIO) ? -1 : real(file, to, size); }
int rename(const char *from, const char *to) { REAL(rename); return fails_at(to, &quirks->bad_name, ENOSPC) ? -1 : real(from, to); }
int link(const char *from, const char *to) { REAL(link); return fails_at(to, &quirks->bad_name, ENOSPC) ? -1 : real(from, to); }
int mkdir(const char *path, mode_t mode) { REAL(mkdir); return fails_at(path, &quirks->bad_name, ENOSPC) ? -1 : real(path, mode); }

ssize_t pread64(int file, void *to, size_t size, off64_t at) {
    REAL(pread64);
    linger(&quirks->read_millis);
    return fails(file, &quirks->bad_read, EIO) ? -1 : real(file, to, size, at);
}

/* A full disk may take a part first. */
ssize_t write(int file, const void *from, size_t size) {
    REAL(write);
    return !fails(file, &quirks->bad_write, ENOSPC) ? real(file, from, size) : size > 4096 && random() % 2 ? real(file, from, size / 2) : -1;
}

ssize_t pwrite64(int file, const void *from, size_t size, off64_t at) {
    REAL(pwrite64);
    return !fails(file, &quirks->bad_write, ENOSPC) ? real(file, from, size, at) : size > 4096 && random() % 2 ? real(file, from, size / 2, at) : -1;
}
