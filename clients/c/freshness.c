// The choice of a read's snapshot.
#include "internal.h"

rootcast_status check_freshness(const rootcast_options *options) {
  rootcast_freshness mode = options->freshness;
  bool has_token = options->token.store != 0 || options->token.version != 0;
  if ((unsigned)mode > ROOTCAST_EXACT) return set_error(ROOTCAST_INVALID_ARGUMENT, "unknown freshness %d", mode);
  if (options->max_staleness_ms < 0)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "maximum staleness of %" PRId64 " ms is negative", options->max_staleness_ms);
  if (options->max_staleness_ms > 0 && mode != ROOTCAST_MAX_STALENESS)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "max_staleness_ms is set: expected freshness ROOTCAST_MAX_STALENESS");
  if (has_token && (mode == ROOTCAST_SESSION || mode == ROOTCAST_EVENTUAL))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "token is set: expected a freshness that uses it, such as ROOTCAST_AT_LEAST");
  return has_token || mode == ROOTCAST_AT_LEAST || mode == ROOTCAST_EXACT ? check_token(options->token) : ROOTCAST_OK;
}

struct freshness select_freshness(const rootcast_session *session, const rootcast_options *options) {
  bool is_established = session->is_established;
  uint64_t session_version = rootcast_get_token(session).version;
  uint64_t version = MAX(session_version, options->token.version);
  switch (options->freshness) {
  case ROOTCAST_AT_LEAST: return (struct freshness){MODE_AT_LEAST, version, 0};
  case ROOTCAST_LATEST: return (struct freshness){MODE_LATEST, version, 0};
  case ROOTCAST_MAX_STALENESS: return (struct freshness){MODE_MAX_STALENESS, version, MIN(options->max_staleness_ms, UINT32_MAX)};
  case ROOTCAST_EVENTUAL: return (struct freshness){MODE_AT_LEAST, 0, 0};
  case ROOTCAST_EXACT: return (struct freshness){MODE_EXACT, options->token.version, 0};
  default: return (struct freshness){is_established ? MODE_AT_LEAST : MODE_LATEST, version, 0};
  }
}

void append_freshness(struct buffer *buffer, struct freshness freshness) {
  append_uint(buffer, freshness.mode);
  append_uint(buffer, freshness.version);
  if (freshness.mode == MODE_MAX_STALENESS) append_uint(buffer, freshness.staleness_ms);
}
