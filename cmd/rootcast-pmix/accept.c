/* Keeps other Unix users away from OpenPMIx's loopback port.

   The library believes the user ID that a client reports, and reads a handshake with blocking calls on its only thread.
   Its recent releases ignore the `listener` callback, so this file overrides accept(), which all releases call. */
#include <err.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "channel.h"

union socket_address {
    struct sockaddr generic;
    struct sockaddr_in ipv4;
    struct sockaddr_in6 ipv6;
};

static void split_address(const union socket_address *address, __be32 host[4], __be16 *port) {
    if (address->generic.sa_family == AF_INET) {
        host[0] = address->ipv4.sin_addr.s_addr;
        *port = address->ipv4.sin_port;
    } else {
        memcpy(host, &address->ipv6.sin6_addr, sizeof address->ipv6.sin6_addr);
        *port = address->ipv6.sin6_port;
    }
}

/* Asks the kernel for the owner and the inode of the socket at the other end of connection. */
static bool is_peer_same_user(int connection, uint64_t *inode) {
    union socket_address local = {0}, peer = {0};
    if (getsockname(connection, &local.generic, &(socklen_t){sizeof local}) != 0 ||
        getpeername(connection, &peer.generic, &(socklen_t){sizeof peer}) != 0)
        return false;
    struct {
        struct nlmsghdr header;
        struct inet_diag_req_v2 body;
    } request = {
        .header = {.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
        .body = {.sdiag_family = local.generic.sa_family, .sdiag_protocol = IPPROTO_TCP,
                 .id.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}},
    };
    split_address(&peer, request.body.id.idiag_src, &request.body.id.idiag_sport);
    split_address(&local, request.body.id.idiag_dst, &request.body.id.idiag_dport);
    struct {
        struct nlmsghdr header;
        struct inet_diag_msg body;
    } reply = {0};
    int diagnostics = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
    if (diagnostics < 0 || send(diagnostics, &request, sizeof request, 0) < 0 || recv(diagnostics, &reply, sizeof reply, 0) < 0)
        warn("refusing a PMIx client, because sock_diag cannot report its user");
    if (diagnostics >= 0)
        close(diagnostics);
    *inode = reply.body.idiag_inode;
    /* A socket that its process has closed may report user 0. */
    return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && reply.body.idiag_state == TCP_ESTABLISHED && reply.body.idiag_uid == geteuid();
}

/* Replaces another user's connection with one that has already ended. An error would make some releases stop listening. */
int accept(int listener, __SOCKADDR_ARG address, socklen_t *restrict address_size) {
    int connection = accept4(listener, address, address_size, 0);
    if (connection < 0)
        return connection;
    struct message_header header = {.kind = MESSAGE_ACCEPT};
    if (is_peer_same_user(connection, &header.id)) {
        send_message(header, NULL);
        return connection;
    }
    close(connection);
    int pair[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair) != 0)
        return -1;
    close(pair[1]);
    return pair[0];
}
