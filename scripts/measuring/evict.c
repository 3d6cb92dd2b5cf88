/* Takes the files under a folder out of the page cache, and nobody else's. Their names and inodes
 * stay cached. A process for each file would take minutes on a large store. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <ftw.h>
#include <string.h>
#include <unistd.h>

static int evict(const char *path, const struct stat *file, int type) {
  (void)file;
  int fd = type == FTW_F && !strstr(path, "/journal") ? open(path, O_RDONLY) : -1;
  if (fd >= 0) {
    sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    close(fd);
  }
  return 0;
}

int main(int count, char **words) { return count != 2 || ftw(words[1], evict, 16) != 0; }
