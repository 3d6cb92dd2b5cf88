/* Preloaded into nodes, to give each a smaller machine with no need for root. While a node's folder
 * has a file named ration-cpu or ration-disk, the node may use that many nanoseconds of CPU, or
 * write that many bytes, in a second. A thread that goes beyond sleeps until its use is paid for.
 * The disk has no cache: a write waits, and a sync costs nothing more.
 *
 * If DISK_ACCOUNT names a file, the disk's account is kept in it. Its first eight bytes then count
 * what was written, and nodes that name the same file share one disk.
 *
 * If CACHE_SECONDS is set, reads take from the same ration, unless the file has been written within
 * that time and so would be in the page cache. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum {
  SECOND_NS = 1000000000,
  SAVED_NS = 100000000, /* Of idle time that counts as credit, as in a period of a cgroup's quota. */
  LOOK_US = 100000,
  CHARGE_CPU_US = 1000,
  PAGE_BYTES = 4096,
  SLICE_BYTES = 65536, /* A large write takes turns with the others. */
};

struct account {
  atomic_long used;
  atomic_long paid_until_ns;
};

struct ration {
  atomic_long per_second; /* 0 for no limit. */
  struct account *account;
};

static struct account own_cpu, own_disk;
static struct ration cpu = {.account = &own_cpu}, disk = {.account = &own_disk};
static atomic_long charged_cpu_ns;
static long cache_ns = -1;

static long read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * SECOND_NS + now.tv_nsec;
}

static void pay(struct ration *ration, long amount) {
  struct account *account = ration->account;
  long rate = ration->per_second;
  account->used += amount;
  if (rate == 0) {
    return;
  }
  long earliest = read_clock(CLOCK_MONOTONIC) - SAVED_NS;
  long before = account->paid_until_ns, until;
  do {
    until = (before > earliest ? before : earliest) + (long)((double)amount * SECOND_NS / rate);
  } while (!atomic_compare_exchange_weak(&account->paid_until_ns, &before, until));
  if (until > earliest + SAVED_NS) {
    struct timespec end = {until / SECOND_NS, until % SECOND_NS};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {
    }
  }
}

/* The kernel sends SIGPROF to the thread that is running. */
static void pay_for_cpu(int signal) {
  (void)signal;
  int saved = errno;
  long used = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  pay(&cpu, used - atomic_exchange(&charged_cpu_ns, used));
  errno = saved;
}

static void pay_for_disk(long bytes) {
  for (long left = bytes; left > 0; left -= SLICE_BYTES) {
    pay(&disk, left < SLICE_BYTES ? left : SLICE_BYTES);
  }
}

static void pay_for_read(int fd, long bytes) {
  struct stat file;
  if (cache_ns >= 0 && disk.per_second && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) &&
      read_clock(CLOCK_REALTIME) - file.st_mtim.tv_sec * SECOND_NS - file.st_mtim.tv_nsec > cache_ns) {
    pay_for_disk(bytes);
  }
}

static void pay_for_write(int fd, long bytes) {
  struct stat file;
  int counts = disk.per_second || disk.account != &own_disk;
  if (counts && fd > STDERR_FILENO && fstat(fd, &file) == 0 && S_ISREG(file.st_mode)) {
    pay_for_disk((bytes + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES);
  }
}

#define RATIONED(name, pay_for, parameters, arguments) \
  ssize_t name parameters {                            \
    static ssize_t(*real) parameters;                  \
    if (!real) {                                       \
      real = dlsym(RTLD_NEXT, #name);                  \
    }                                                  \
    ssize_t done = real arguments;                     \
    if (done > 0) {                                    \
      pay_for(fd, done);                               \
    }                                                  \
    return done;                                       \
  }

RATIONED(write, pay_for_write, (int fd, const void *bytes, size_t count), (fd, bytes, count))
RATIONED(writev, pay_for_write, (int fd, const struct iovec *parts, int count), (fd, parts, count))
RATIONED(pwrite64, pay_for_write, (int fd, const void *bytes, size_t count, off64_t at), (fd, bytes, count, at))
RATIONED(pread64, pay_for_read, (int fd, void *bytes, size_t count, off64_t at), (fd, bytes, count, at))

static long read_ration(const char *name) {
  long amount = 0;
  FILE *file = fopen(name, "re");
  if (file) {
    amount = fscanf(file, "%ld", &amount) == 1 ? amount : 0;
    fclose(file);
  }
  return amount;
}

static void *follow_rations(void *unused) {
  while (1) {
    disk.per_second = read_ration("ration-disk");
    long cpu_ns = read_ration("ration-cpu");
    if (cpu_ns != cpu.per_second) {
      charged_cpu_ns = read_clock(CLOCK_PROCESS_CPUTIME_ID);
      cpu.per_second = cpu_ns;
      struct timeval every = {0, cpu_ns ? CHARGE_CPU_US : 0};
      setitimer(ITIMER_PROF, &(struct itimerval){every, every}, NULL);
    }
    usleep(LOOK_US);
  }
  return unused;
}

static struct account *open_account(const char *path) {
  int fd = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  void *account = fd < 0 || ftruncate(fd, sizeof(struct account))
                      ? MAP_FAILED
                      : mmap(NULL, sizeof(struct account), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (account == MAP_FAILED) {
    perror(path);
    exit(1);
  }
  close(fd);
  return account;
}

/* The commands that start a node inherit the library too. */
__attribute__((constructor)) static void start_in_node(void) {
  pthread_t follower;
  if (strcmp(program_invocation_short_name, "java") == 0 && access("node.properties", F_OK) == 0) {
    const char *account = getenv("DISK_ACCOUNT");
    if (account) {
      disk.account = open_account(account);
    }
    const char *cache_seconds = getenv("CACHE_SECONDS");
    if (cache_seconds) {
      cache_ns = atol(cache_seconds) * SECOND_NS;
    }
    unlink("ration-cpu"); /* A restart ends it, or the JVM would take minutes to start. */
    sigaction(SIGPROF, &(struct sigaction){.sa_handler = pay_for_cpu, .sa_flags = SA_RESTART}, NULL);
    pthread_create(&follower, NULL, follow_rations, NULL);
  }
}
