// Memory, randomness and time.
#include "internal.h"

#include <signal.h>
#include <time.h>

static void abort_unless(bool has_succeeded, const char *operation) {
  if (has_succeeded) return;
  perror(operation);
  abort();
}

void *resize_memory(void *memory, size_t size) {
  void *resized = realloc(memory, MAX(size, 1));
  abort_unless(resized != NULL, "librootcast: realloc");
  return resized;
}

void *allocate_zeroed(size_t size) { return memset(resize_memory(NULL, size), 0, size); }

rootcast_bytes copy_bytes(rootcast_bytes bytes) {
  char *data = resize_memory(NULL, bytes.size + 1);
  if (bytes.size > 0) memcpy(data, bytes.data, bytes.size);
  data[bytes.size] = '\0';
  return (rootcast_bytes){data, bytes.size};
}

// There is no generator state, which a forked child would repeat.
void fill_random(void *memory, size_t size) { abort_unless(getentropy(memory, size) == 0, "librootcast: getentropy"); }

int64_t draw_below(int64_t limit) {
  uint64_t number = 0;
  fill_random(&number, sizeof number);
  return (int64_t)(number % (uint64_t)limit);
}

static int64_t read_system_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * SECOND + now.tv_nsec;
}

int64_t read_clock(void) { return read_system_clock(CLOCK_BOOTTIME); }

int64_t read_monotonic_clock(void) { return read_system_clock(CLOCK_MONOTONIC); }

struct timespec convert_to_timespec(int64_t time) {
  return (struct timespec){time / SECOND, time % SECOND};
}

int start_thread(pthread_t *thread, void *(*run)(void *), void *argument) {
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  int cause = pthread_create(thread, NULL, run, argument);
  pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
  return cause;
}
