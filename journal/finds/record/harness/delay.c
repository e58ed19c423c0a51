/* Makes a TUN device, and gives back each packet that is routed to it after so many milliseconds. Usage: delay DEVICE MILLIS */
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST = 1 << 16 };
static struct { long due; int size; char *bytes; } queue[MOST];

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

int main(int count, char **words) {
    static char packet[1 << 16];
    struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    struct pollfd tun = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    strncpy(device.ifr_name, words[1], IFNAMSIZ - 1);
    if (ioctl(tun.fd, TUNSETIFF, &device)) return 1;
    for (long first = 0, last = 0, size;;) {
        for (; first < last && queue[first % MOST].due <= now(); free(queue[first++ % MOST].bytes))
            size = write(tun.fd, queue[first % MOST].bytes, queue[first % MOST].size);
        poll(&tun, 1, first < last ? 1 : -1);
        while ((size = read(tun.fd, packet, sizeof packet)) > 0 && last - first < MOST)
            queue[last++ % MOST] = (typeof(*queue)){now() + atol(words[2]), size, memcpy(malloc(size), packet, size)};
    }
}
