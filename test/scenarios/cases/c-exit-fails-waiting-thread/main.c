// Returns 0 from main while another thread waits for a lock. That thread treats a failed call as fatal.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

#include "rootcast.h"

static rootcast_session *session;
static rootcast_lease *lease;

static void *wait_for_lock(void *argument) {
  rootcast_held_lock lock;
  rootcast_status status = rootcast_lock(session, rootcast_wrap_string("job/1/lock"), lease, NULL, &lock);
  if (status != ROOTCAST_OK) {
    fprintf(stderr, "rootcast_lock returned status %d\n", status);
    exit(1);
  }
  return argument;
}

static void *wait_for_key(void *argument) {
  rootcast_result result;
  if (rootcast_wait_for_key(session, rootcast_wrap_string("job/1/absent"), NULL, &result) != ROOTCAST_OK) exit(1);
  return argument;
}

int main(int argc, char **argv) {
  (void)argv;
  rootcast_client *client;
  pthread_t thread;
  if (rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) return 2;
  if (rootcast_grant_lease(session = rootcast_new_session(client), 10000, NULL, &lease) != ROOTCAST_OK) return 2;
  if (pthread_create(&thread, NULL, argc > 1 ? wait_for_key : wait_for_lock, NULL) != 0) return 2;
  nanosleep(&(struct timespec){.tv_nsec = 300000000}, NULL);
  return 0;
}
