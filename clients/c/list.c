// Listings, and the pages that they share with watches.
#include "internal.h"

bool accept_page(struct request *request, bool has_values, struct cursor *cursor, struct items *items, uint64_t *watch_base) {
  struct decoder *reply = &request->reply;
  size_t previous_count = items->count;
  uint64_t version = take_uint(reply), base = 0;
  for (uint64_t count = take_uint(reply); count > 0 && !reply->has_failed; count--)
    take_item(reply, take_bytes(reply), has_values, items);
  rootcast_bytes start = {cursor->data, cursor->size}, next = take_bytes(reply);
  require_valid(reply, next.size == 0 || (next.size <= sizeof cursor->data && compare_bytes(next, start) > 0));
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

rootcast_status list_items(struct call *call, struct freshness freshness, rootcast_bytes prefix, unsigned flags,
                           struct cursor *cursor, struct items *items) {
  bool has_values = !(flags & ROOTCAST_KEYS_ONLY);
  do {
    // Each later page also pins the snapshot.
    if (cursor->size > 0) freshness = (struct freshness){MODE_EXACT, items->snapshot.version, 0};
    struct request request = {.call = call};
    while (start_attempt(&request)) {
      struct buffer *frame = begin_frame(&request, TYPE_LIST, TYPE_LIST_REPLY);
      append_freshness(frame, freshness);
      append_bytes(frame, prefix);
      append_bytes(frame, (rootcast_bytes){cursor->data, cursor->size});
      append_uint(frame, (flags & ROOTCAST_ONE_LEVEL) != 0);
      append_uint(frame, !has_values);
      append_uint(frame, flags & LIST_HEAD_ONLY ? 2 : 0); // MaxEntries
      if (exchange_frames(&request)) accept_page(&request, has_values, cursor, items, NULL);
    }
    RETURN_IF_ERROR(request.status);
  } while (cursor->size > 0 && !(flags & LIST_HEAD_ONLY));
  return ROOTCAST_OK;
}

rootcast_status rootcast_list(rootcast_session *session, rootcast_bytes prefix, unsigned flags, const rootcast_options *options,
                              rootcast_result *result) {
  struct call call;
  RETURN_IF_ERROR(start_read(&call, session, options, result));
  RETURN_IF_ERROR(check_bytes("prefix", prefix, MAX_KEY_BYTES));
  if (flags > (ROOTCAST_ONE_LEVEL | ROOTCAST_KEYS_ONLY))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "unknown listing flags %#x", flags);
  struct freshness freshness = select_freshness(session, &call.options);
  struct items items = {0};
  rootcast_status status;
  do {
    status = list_items(&call, freshness, prefix, flags, &(struct cursor){0}, &items);
    if (status == ROOTCAST_OK) status = fetch_chunked_values(&call, &items);
  } while (should_restart(&call, status, &items));
  return finish_read(&call, freshness, status, &items, result);
}
