/*
 * An LD_PRELOAD library that keeps the synced content of each file in $SYNCED_DIRECTORY, under its inode number.
 * A truncation counts as durable at once, which is the worst case. See VolatileDisk.java.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int open_file(const char *path, int flags, int mode) {
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

static void record_content(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return;
  char source_path[PATH_MAX], pending_path[PATH_MAX], synced_path[PATH_MAX];
  snprintf(source_path, PATH_MAX, "/proc/self/fd/%d", descriptor);
  snprintf(pending_path, PATH_MAX, "%s/pending-%d", getenv("SYNCED_DIRECTORY"), gettid());
  snprintf(synced_path, PATH_MAX, "%s/%lu", getenv("SYNCED_DIRECTORY"), status.st_ino);
  int source = open_file(source_path, O_RDONLY, 0);
  int pending = open_file(pending_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (sendfile(pending, source, NULL, status.st_size) < 0 || rename(pending_path, synced_path) != 0) abort();
  syscall(SYS_close, source);
  syscall(SYS_close, pending);
}

int fsync(int descriptor) {
  record_content(descriptor);
  return 0;
}

int fdatasync(int descriptor) __attribute__((alias("fsync")));

int close(int descriptor) {
  int flags = fcntl(descriptor, F_GETFL);
  if (flags != -1 && (flags & O_DSYNC)) record_content(descriptor);
  return syscall(SYS_close, descriptor);
}

int open(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int descriptor = open_file(path, flags, flags & O_CREAT ? va_arg(arguments, int) : 0);
  va_end(arguments);
  /* An empty file was just truncated, or created with an inode number that another file may have had. */
  struct stat status;
  if (descriptor >= 0 && (flags & (O_CREAT | O_TRUNC)) && fstat(descriptor, &status) == 0 && status.st_size == 0) {
    record_content(descriptor);
  }
  return descriptor;
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));
