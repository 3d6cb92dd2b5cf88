// A long, narrow link: a tun device that gives each packet back after a queue and a delay.
//
// Usage: link DEVICE FAR_NETWORK ROUND_TRIP_MS RATE_FILE
//
// Packets for FAR_NETWORK, a /24, go one way and all others the other. Each way carries the bytes a
// second that RATE_FILE names, which may change. Like a router, it buffers one round trip of them
// and drops the rest. Once a second it prints a line of JSON, with the bytes that have crossed since
// its start. Clients are told from nodes by their address, 127.0.0.1.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

// Enough for 1 Gbit/s at a round trip of 250 ms.
enum { MTU = 1500, MAX_PACKETS = 1 << 15, READS_AT_ONCE = 64 };

struct packet {
  double due;
  int size;
  union {
    struct iphdr header;
    char bytes[MTU];
  };
};

struct way {
  struct packet packets[MAX_PACKETS];
  unsigned long first, end;
  double busy_until;
  long node_bytes, client_bytes, dropped;
};

static struct way there, back;
static double round_trip, rate;

// How much later than due a packet has left since the last line, which is no fault of the nodes.
static double latest;

static double clock_seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static double min(double a, double b) { return a < b ? a : b; }

static double max(double a, double b) { return a > b ? a : b; }

static void read_rate(const char *path) {
  FILE *file = fopen(path, "r");
  if (!file || fscanf(file, "%lf", &rate) != 1 || rate <= 0) errx(2, "%s has no rate", path);
  fclose(file);
}

static void enqueue(struct way *way, struct packet *packet, double now) {
  if (way->busy_until - now > round_trip || way->end - way->first == MAX_PACKETS) {
    way->dropped++;
    return;
  }
  way->busy_until = max(way->busy_until, now) + packet->size / rate;
  packet->due = way->busy_until + round_trip / 2;
  way->packets[way->end++ % MAX_PACKETS] = *packet;
}

// Gives the time at which the next packet is due.
static double deliver(struct way *way, int tun, double now) {
  for (; way->first < way->end; way->first++) {
    struct packet *packet = &way->packets[way->first % MAX_PACKETS];
    if (packet->due > now) return packet->due;
    if (write(tun, packet->bytes, packet->size) < 0) continue;
    in_addr_t client = htonl(INADDR_LOOPBACK);
    bool is_client = packet->header.saddr == client || packet->header.daddr == client;
    *(is_client ? &way->client_bytes : &way->node_bytes) += packet->size;
    latest = max(latest, now - packet->due);
  }
  return now + 1;
}

static void print_way(const char *name, const struct way *way) {
  printf(", \"%s\": {\"nodes\": %ld, \"clients\": %ld, \"dropped\": %ld}", name, way->node_bytes,
         way->client_bytes, way->dropped);
}

int main(int count, char **arguments) {
  if (count != 5) errx(2, "usage: link DEVICE FAR_NETWORK ROUND_TRIP_MS RATE_FILE");
  struct ifreq device = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(device.ifr_name, arguments[1], IFNAMSIZ - 1);
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (tun < 0 || ioctl(tun, TUNSETIFF, &device) < 0) err(2, "cannot open a tun device");
  in_addr_t far = ntohl(inet_addr(arguments[2])) >> 8;
  round_trip = atof(arguments[3]) / 1000;
  read_rate(arguments[4]);

  for (double report_at = 0;;) {
    double now = clock_seconds(CLOCK_MONOTONIC);
    struct packet packet;
    for (int i = 0; i < READS_AT_ONCE && (packet.size = read(tun, packet.bytes, MTU)) > 0; i++) {
      // After a wait for a core, an older reading would let the packet cross too soon.
      now = clock_seconds(CLOCK_MONOTONIC);
      enqueue(ntohl(packet.header.daddr) >> 8 == far ? &there : &back, &packet, now);
    }
    double due = min(deliver(&there, tun, now), deliver(&back, tun, now));
    if (now >= report_at) {
      printf("{\"time\": %.3f, \"rate\": %.0f, \"lateMs\": %.0f", clock_seconds(CLOCK_REALTIME), rate,
             latest * 1000);
      print_way("there", &there);
      print_way("back", &back);
      puts("}");
      fflush(stdout);
      read_rate(arguments[4]);
      latest = 0;
      report_at = now + 1;
    }
    struct timespec wait = {.tv_nsec = min(min(due, report_at) - now, 0.999) * 1e9};
    ppoll(&(struct pollfd){.fd = tun, .events = POLLIN}, 1, &wait, NULL);
  }
}
