/* Preloaded into nodes. A file named fail-next-fsync in a node's folder fails one sync.
 * Later syncs succeed, as on Linux after it has dropped the dirty pages, so a retry would lie.
 * While a file named slow-fsync is there, every sync takes 200 ms more. */
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int fd) {
  if (unlink("fail-next-fsync") == 0) {
    errno = EIO;
    return -1;
  }
  if (access("slow-fsync", F_OK) == 0) {
    usleep(200000);
  }
  return syscall(call, fd);
}

int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
