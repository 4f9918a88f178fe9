/* Forwards the requests of OpenPMIx's server library to the launcher, and its replies back. */
#ifndef ROOTCAST_PMIX_REQUESTS_H
#define ROOTCAST_PMIX_REQUESTS_H

#include <pmix_server.h>

pmix_server_module_t *get_server_module(void);

/* Reports to the launcher when clients disconnect without PMIx_Finalize. It must follow PMIx_server_init. */
pmix_status_t watch_lost_clients(void);

/* Returns once the launcher has closed the socket. */
void serve_launcher(const char *namespace);

#endif
