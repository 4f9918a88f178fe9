// Computes while its lease lasts, until SIGTERM, whose handler exits. It uses no lock.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "rootcast.h"

static void exit_on_signal(int number) { exit(128 + number); }

int main(int argc, char **argv) {
  (void)argv;
  signal(SIGTERM, argc > 1 ? _exit : exit_on_signal);
  rootcast_client *client;
  rootcast_lease *lease;
  if (rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) return 1;
  if (rootcast_grant_lease(rootcast_new_session(client), 10000, NULL, &lease) != ROOTCAST_OK) return 1;
  puts("started");
  fflush(stdout);
  for (volatile long step = 0; rootcast_check_lease(lease) == ROOTCAST_OK; step++) {
  }
  return 1;
}
