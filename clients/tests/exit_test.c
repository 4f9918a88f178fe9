// Calls exit at a point where a signal handler can. No lock call may return. Usage: exit_test LOCK_NAME POINT
#define _GNU_SOURCE
#include <malloc.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <rootcast.h>

static const char *exit_point;
static rootcast_bytes lock_name;
static rootcast_session *session;
static rootcast_lease *lease;
static atomic_bool exits_in_socket, is_waiting;

// The library holds its mutex while it calls this.
int socket(int domain, int type, int protocol) {
  if (exits_in_socket) exit(0);
  return syscall(SYS_socket, domain, type, protocol);
}

static void exit_with_library_mutex(void) {
  rootcast_client *client;
  exits_in_socket = true;
  rootcast_dial(NULL, NULL, &client);
}

// malloc_stats holds the lock of this thread's arena while it writes to stderr.
static ssize_t exit_in_write(void *cookie, const char *data, size_t size) {
  (void)cookie, (void)data, (void)size;
  exit(0);
}

static bool handle_wait(void *context) {
  (void)context;
  if (strcmp(exit_point, "mutex-in-lock") == 0) exit_with_library_mutex();
  if (strcmp(exit_point, "wait") == 0) exit(0);
  is_waiting = true;
  return false;
}

static void *wait_for_lock(void *argument) {
  rootcast_held_lock lock = {0};
  rootcast_lock(session, lock_name, lease, &(rootcast_options){.should_cancel = handle_wait}, &lock);
  _exit(1);
  return argument;
}

int main(int argc, char **argv) {
  rootcast_client *client;
  if (argc != 3 || rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) return 1;
  lock_name = (rootcast_bytes){argv[1], strlen(argv[1])};
  exit_point = argv[2];
  if (strcmp(exit_point, "mutex") == 0) exit_with_library_mutex();
  if (rootcast_grant_lease(session = rootcast_new_session(client), 60000, NULL, &lease) != ROOTCAST_OK) return 1;
  if (strcmp(exit_point, "malloc") == 0) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, wait_for_lock, NULL) != 0) return 1;
    while (!is_waiting) usleep(1000);
    stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = exit_in_write});
    setvbuf(stderr, NULL, _IONBF, 0);
    malloc_stats();
  }
  wait_for_lock(NULL);
  return 1;
}
