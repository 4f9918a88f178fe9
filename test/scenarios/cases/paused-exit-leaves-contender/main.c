// Its lock call fails under the lease of ROOTCAST_LEASE, and it then returns from main.
#include <stdio.h>
#include <stdlib.h>

#include "rootcast.h"

int main(void) {
  rootcast_client *client;
  rootcast_lease *lease;
  rootcast_token token;
  rootcast_held_lock lock;
  if (rootcast_dial(NULL, NULL, &client) || rootcast_parse_token(getenv("ROOTCAST_LEASE"), &token)) return 2;
  rootcast_session *session = rootcast_new_session(client);
  if (rootcast_resume_lease(session, token.version, NULL, &lease)) return 2;
  rootcast_options options = {.timeout_ms = 3000};
  if (!rootcast_is_retryable(rootcast_lock(session, rootcast_wrap_string("job/1/lock"), lease, &options, &lock))) return 2;
  puts("failed");
  return fflush(stdout);
}
