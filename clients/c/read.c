// Point reads and key waits.
#include "internal.h"

rootcast_status read_items(struct call *call, message_type type, struct freshness freshness, const rootcast_bytes *keys,
                           size_t key_count, struct items *items) {
  struct request request = {.call = call};
  while (start_attempt(&request)) {
    struct buffer *frame = begin_frame(&request, type, TYPE_READ_REPLY);
    append_freshness(frame, freshness);
    if (type == TYPE_READ) append_uint(frame, key_count);
    for (size_t index = 0; index < key_count; index++) append_bytes(frame, keys[index]);
    if (!exchange_frames(&request)) continue;
    uint64_t version = take_uint(&request.reply);
    require_valid(&request.reply, take_uint(&request.reply) == key_count);
    for (size_t index = 0; index < key_count; index++) take_item(&request.reply, keys[index], true, items);
    if (!accept_reply(&request, version)) free_items(items);
  }
  items->snapshot = request.token;
  return request.status;
}

static rootcast_status read_keys(rootcast_session *session, message_type type, const rootcast_bytes *keys, size_t key_count,
                                 const rootcast_options *options, rootcast_result *result) {
  struct call call;
  RETURN_IF_ERROR(start_read(&call, session, options, result));
  if (key_count > 0) REQUIRE_POINTER(keys);
  RETURN_IF_ERROR(check_limit("key count of the read", key_count, MAX_READ_KEYS));
  for (size_t index = 0; index < key_count; index++) RETURN_IF_ERROR(check_key("key", keys[index]));
  struct freshness freshness = select_freshness(session, &call.options);
  struct items items = {0};
  rootcast_status status;
  do {
    status = read_items(&call, type, freshness, keys, key_count, &items);
    if (status == ROOTCAST_OK) status = fetch_chunked_values(&call, &items);
  } while (should_restart(&call, status, &items));
  return finish_read(&call, freshness, status, &items, result);
}

rootcast_status report_absent_key(rootcast_bytes key, rootcast_token snapshot) {
  last_error.token = snapshot;
  return set_error(ROOTCAST_NOT_FOUND, "key %s at version %" PRIu64, quote_bytes(key).text, snapshot.version);
}

rootcast_status rootcast_get(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                             rootcast_result *result) {
  RETURN_IF_ERROR(read_keys(session, TYPE_READ, &key, 1, options, result));
  if (result->entries[0].modified_version != 0) return ROOTCAST_OK;
  rootcast_token snapshot = result->snapshot;
  rootcast_free_result(result);
  return report_absent_key(key, snapshot);
}

rootcast_status rootcast_get_many(rootcast_session *session, const rootcast_bytes *keys, size_t key_count,
                                  const rootcast_options *options, rootcast_result *result) {
  return read_keys(session, TYPE_READ, keys, key_count, options, result);
}

rootcast_status rootcast_wait_for_key(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                      rootcast_result *result) {
  return read_keys(session, TYPE_WAIT_KEY, &key, 1, options, result);
}
