/* Forwards the requests of OpenPMIx's server library to the launcher, and its replies back. */
#ifndef ROOTCAST_PMIX_REQUESTS_H
#define ROOTCAST_PMIX_REQUESTS_H

#include <pmix_server.h>

pmix_server_module_t *get_server_module(void);

/* Returns true at a MESSAGE_RESET, or false once the launcher has closed the socket. */
bool serve_launcher(const char *namespace);

#endif
