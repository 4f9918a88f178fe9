// Returns from main, without closing its client, after a lock call under a resumed lease has timed out.
#include "rootcast.h"

int main(int argc, char **argv) {
  (void)argv;
  rootcast_client *client;
  rootcast_lease *lease;
  rootcast_held_lock lock;
  if (rootcast_dial(NULL, NULL, &client) != ROOTCAST_OK) return 2;
  rootcast_session *session = rootcast_new_session(client);
  if (rootcast_grant_lease(session, 60000, NULL, &lease) != ROOTCAST_OK) return 2;
  if (rootcast_resume_lease(session, rootcast_get_lease_id(lease), NULL, &lease) != ROOTCAST_OK) return 2;
  rootcast_options options = {.timeout_ms = 3000};
  if (rootcast_lock(session, rootcast_wrap_string("job/1/lock"), lease, &options, &lock) == ROOTCAST_OK) return 2;
  if (argc > 1) rootcast_close_client(client);
  return 0;
}
