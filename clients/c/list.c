// Listings, and the pages that they share with watches.
#include "internal.h"

bool accept_page(struct request *request, bool has_values, struct cursor *cursor, struct items *items, uint64_t *watch_base) {
  struct decoder *reply = &request->reply;
  size_t previous_count = items->count;
  uint64_t version = take_uint(reply), base = 0;
  for (uint64_t count = take_uint(reply); count > 0 && !reply->has_failed; count--)
    take_item(reply, take_bytes(reply), has_values, items);
  rootcast_bytes start = {cursor->data, cursor->size}, next = take_bytes(reply);
  bool has_advanced = cursor->is_reverse ? start.size == 0 || compare_bytes(next, start) < 0 : compare_bytes(next, start) > 0;
  require_valid(reply, next.size == 0 || (next.size <= sizeof cursor->data && has_advanced));
  require_valid(reply, start.size == 0 || version == items->snapshot.version);
  if (watch_base) {
    take_uint(reply); // IsContinuous
    base = take_uint(reply);
    require_valid(reply, version >= *watch_base);
  }
  if (!accept_reply(request, version)) {
    truncate_items(items, previous_count);
    return false;
  }
  if (watch_base) *watch_base = base;
  items->snapshot = request->token;
  memcpy(cursor->data, next.data, next.size);
  cursor->size = next.size;
  return true;
}

// The bits of the last field of a wire.List.
enum { WIRE_REVERSE = 1, WIRE_COUNT = 2 };

// Sends a wire.List, and returns whether it has a reply.
static bool exchange_list(struct request *request, struct freshness freshness, rootcast_bytes prefix, rootcast_range range,
                          unsigned flags, bool is_count) {
  unsigned wire_flags = (flags & ROOTCAST_REVERSE ? WIRE_REVERSE : 0) | (is_count ? WIRE_COUNT : 0);
  bool has_trailer = range.end.size > 0 || wire_flags != 0;
  if (has_trailer && request->connection->revision < REVISION_CAPACITY) {
    request->status =
        set_error(ROOTCAST_INVALID_ARGUMENT, "a count, a reverse listing and an end key need a broker of release 0.9.0 or later: "
                                             "upgrade the broker to which this client connects");
    return false;
  }
  struct buffer *frame = begin_frame(request, TYPE_LIST, is_count ? TYPE_COUNT_REPLY : TYPE_LIST_REPLY);
  append_freshness(frame, freshness);
  append_bytes(frame, prefix);
  append_bytes(frame, range.start);
  append_uint(frame, (flags & ROOTCAST_ONE_LEVEL) != 0);
  append_uint(frame, (flags & ROOTCAST_KEYS_ONLY) != 0);
  append_uint(frame, MIN(range.limit, INT32_MAX));
  if (has_trailer) {
    append_bytes(frame, range.end);
    append_uint(frame, wire_flags);
  }
  return exchange_frames(request);
}

rootcast_status list_pages(struct call *call, struct freshness freshness, rootcast_bytes prefix, rootcast_range range,
                           unsigned flags, struct cursor *cursor, struct items *items) {
  cursor->is_reverse = flags & ROOTCAST_REVERSE;
  do {
    rootcast_range page = range;
    if (range.limit > 0) page.limit -= items->count;
    if (cursor->size > 0) {
      // Each later page also pins the snapshot.
      freshness = (struct freshness){MODE_EXACT, items->snapshot.version, 0};
      *(cursor->is_reverse ? &page.end : &page.start) = (rootcast_bytes){cursor->data, cursor->size};
    }
    struct request request = {.call = call};
    while (start_attempt(&request)) {
      if (exchange_list(&request, freshness, prefix, page, flags, false))
        accept_page(&request, !(flags & ROOTCAST_KEYS_ONLY), cursor, items, NULL);
    }
    RETURN_IF_ERROR(request.status);
  } while (cursor->size > 0 && (range.limit == 0 || items->count < range.limit));
  return ROOTCAST_OK;
}

rootcast_status list_items(struct call *call, struct freshness freshness, rootcast_bytes prefix, unsigned flags,
                           struct cursor *cursor, struct items *items) {
  return list_pages(call, freshness, prefix, (rootcast_range){0}, flags, cursor, items);
}

// A bound may be the successor of the longest key.
static rootcast_status check_range(rootcast_bytes prefix, rootcast_range range) {
  RETURN_IF_ERROR(check_bytes("prefix", prefix, MAX_KEY_BYTES));
  RETURN_IF_ERROR(check_bytes("start key", range.start, MAX_BOUND_BYTES));
  return check_bytes("end key", range.end, MAX_BOUND_BYTES);
}

rootcast_status rootcast_list_range(rootcast_session *session, rootcast_bytes prefix, rootcast_range range, unsigned flags,
                                    const rootcast_options *options, rootcast_result *result) {
  struct call call;
  RETURN_IF_ERROR(start_read(&call, session, options, result));
  RETURN_IF_ERROR(check_range(prefix, range));
  if (flags > (ROOTCAST_ONE_LEVEL | ROOTCAST_KEYS_ONLY | ROOTCAST_REVERSE))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "unknown listing flags %#x", flags);
  struct freshness freshness = select_freshness(session, &call.options);
  struct items items = {0};
  rootcast_status status;
  do {
    status = list_pages(&call, freshness, prefix, range, flags, &(struct cursor){0}, &items);
    if (status == ROOTCAST_OK) status = fetch_chunked_values(&call, &items);
  } while (should_restart(&call, status, &items));
  return finish_read(&call, freshness, status, &items, result);
}

rootcast_status rootcast_list(rootcast_session *session, rootcast_bytes prefix, unsigned flags, const rootcast_options *options,
                              rootcast_result *result) {
  return rootcast_list_range(session, prefix, (rootcast_range){0}, flags, options, result);
}

rootcast_status rootcast_count(rootcast_session *session, rootcast_bytes prefix, rootcast_range range,
                               const rootcast_options *options, uint64_t *key_count, rootcast_token *snapshot) {
  struct call call;
  rootcast_result result;
  REQUIRE_POINTER(key_count);
  *key_count = 0;
  RETURN_IF_ERROR(start_read(&call, session, options, &result));
  RETURN_IF_ERROR(check_range(prefix, range));
  struct freshness freshness = select_freshness(session, &call.options);
  struct request request = {.call = &call};
  uint64_t total_count = 0;
  while (start_attempt(&request)) {
    if (!exchange_list(&request, freshness, prefix, range, 0, true)) continue;
    uint64_t version = take_uint(&request.reply);
    total_count = take_uint(&request.reply);
    accept_reply(&request, version);
  }
  RETURN_IF_ERROR(finish_read(&call, freshness, request.status, &(struct items){.snapshot = request.token}, &result));
  *key_count = range.limit > 0 ? MIN(total_count, range.limit) : total_count;
  if (snapshot) *snapshot = result.snapshot;
  rootcast_free_result(&result);
  return ROOTCAST_OK;
}
