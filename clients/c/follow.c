// Followers of an appended value and of sequential keys, by the rules of follow.go and sequence.go in internal/client/clientcore.
// A follower advances only when a result is complete, so a failed call loses nothing.
#include "internal.h"

// These bound one result of a sequence.
enum { MAX_SEQUENCE_KEYS = 4096, MAX_SEQUENCE_VALUE_BYTES = 8 << 20 };

struct rootcast_follower {
  rootcast_session *session;
  rootcast_bytes key;
  bool is_sequence;
  atomic_bool has_reader;
  rootcast_options start; // selects the first snapshot
  // The last snapshot that was read. With is_current, the consumer has everything in it.
  rootcast_token snapshot;
  bool is_current;
  struct transfer transfer;

  // Of a sequence: the last key that was returned.
  rootcast_bytes last_key;

  // Of a value. A watch may skip the write that replaced it, so each new version is compared with the bytes before offset.
  // Once modified_version is set, those are the full chunks that have chunk_hashes, followed by tail.
  size_t offset;
  uint64_t modified_version;
  struct buffer chunk_hashes, tail;
};

// Fills the transfer with the changes after the follower's snapshot, or else sets is_state and reads the target.
static rootcast_status read_changes(struct call *call, rootcast_follower *follower, struct freshness first) {
  struct transfer *transfer = &follower->transfer;
  if (follower->is_current) {
    rootcast_status status = poll_page(call, follower->key, follower->is_sequence, follower->snapshot.version, true, transfer);
    if (status != ROOTCAST_SNAPSHOT_EXPIRED && transfer->cursor.size == 0) return status;
    // Further pages may hold every key of a trimmed range. A listing starts above those.
    if (status == ROOTCAST_OK) follower->snapshot = transfer->items.snapshot;
    reset_transfer(transfer);
    follower->is_current = false;
  }
  transfer->is_state = true;
  struct freshness freshness =
      follower->snapshot.store == 0 ? first : (struct freshness){MODE_AT_LEAST, follower->snapshot.version, 0};
  if (!follower->is_sequence) return read_items(call, TYPE_READ, freshness, &follower->key, 1, &transfer->items);
  rootcast_range range = {.start = follower->last_key, .limit = MAX_SEQUENCE_KEYS};
  return list_pages(call, freshness, follower->key, range, 0, &transfer->cursor, &transfer->items);
}

// Keeps the first unread keys of the transfer.
static void select_unread_keys(rootcast_follower *follower) {
  struct transfer *transfer = &follower->transfer;
  struct items *items = &transfer->items;
  transfer->is_truncated = transfer->is_state && items->count >= MAX_SEQUENCE_KEYS;
  size_t kept_count = 0, value_bytes = 0;
  for (size_t index = 0; index < items->count; index++) {
    struct item item = items->elements[index];
    bool is_full = value_bytes >= MAX_SEQUENCE_VALUE_BYTES;
    transfer->is_truncated |= is_full;
    if (is_full || item.entry.modified_version == 0 || compare_bytes(item.entry.key, follower->last_key) <= 0) {
      free_entry(item.entry);
    } else {
      items->elements[kept_count++] = item;
      value_bytes += item.size;
    }
  }
  items->count = kept_count;
}

static rootcast_status advance_sequence(struct call *call, rootcast_follower *follower) {
  struct items *items = &follower->transfer.items;
  RETURN_IF_ERROR(fetch_chunked_values(call, items));
  if (items->count == 0) return ROOTCAST_OK;
  free((void *)follower->last_key.data);
  follower->last_key = copy_bytes(items->elements[items->count - 1].entry.key);
  return ROOTCAST_OK;
}

static bool has_prefix(const struct buffer *buffer, const struct buffer *prefix) {
  return prefix->size == 0 || (buffer->size >= prefix->size && memcmp(buffer->data, prefix->data, prefix->size) == 0);
}

static rootcast_status report_replacement(const rootcast_follower *follower, const struct item *item) {
  return set_error(ROOTCAST_VALUE_REPLACED, "key %s at version %" PRIu64 " does not start with its previous %zu bytes",
                   quote_bytes(follower->key).text, item->entry.modified_version, follower->offset);
}

// Replaces the value of a present item with its bytes from the follower's offset on, and advances the offset.
static rootcast_status load_suffix(struct call *call, rootcast_follower *follower, struct item *item) {
  struct items *items = &follower->transfer.items;
  struct buffer *bytes = &items->partial_value, chunk_hashes = {0};
  size_t start = follower->offset - follower->offset % CHUNK_BYTES;
  if (item->size <= MAX_INLINE_BYTES) {
    append_raw(bytes, item->entry.value.data, item->size);
  } else {
    RETURN_IF_ERROR(fetch_value_suffix(call, items, item, start));
  }
  rootcast_status status = fetch_chunk_hashes(call, items->snapshot.version, item, &chunk_hashes);
  if (status == ROOTCAST_OK && !(has_prefix(&chunk_hashes, &follower->chunk_hashes) && has_prefix(bytes, &follower->tail)))
    status = report_replacement(follower, item);
  if (status != ROOTCAST_OK) {
    free(chunk_hashes.data);
    return status;
  }
  free(follower->chunk_hashes.data);
  follower->chunk_hashes = chunk_hashes;
  size_t tail_size = item->size % CHUNK_BYTES, suffix_size = item->size - follower->offset;
  follower->tail.size = 0;
  if (tail_size > 0) append_raw(&follower->tail, bytes->data + bytes->size - tail_size, tail_size);
  follower->offset = item->size;
  follower->modified_version = item->entry.modified_version;
  if (suffix_size == 0) {
    truncate_items(items, 0);
  } else {
    rootcast_bytes suffix = {bytes->data + bytes->size - suffix_size, suffix_size};
    free_entry(item->entry);
    item->entry = copy_entry(follower->key, suffix, follower->modified_version);
  }
  return ROOTCAST_OK;
}

static rootcast_status advance_value(struct call *call, rootcast_follower *follower) {
  struct items *items = &follower->transfer.items;
  if (items->count == 0) return ROOTCAST_OK;
  struct item *item = &items->elements[0];
  bool is_first = follower->modified_version == 0;
  if (item->entry.modified_version == follower->modified_version && (!is_first || follower->offset == 0)) {
    truncate_items(items, 0);
    return ROOTCAST_OK;
  }
  if (item->entry.modified_version == 0) return report_absent_key(follower->key, items->snapshot);
  if (item->size >= follower->offset) return load_suffix(call, follower, item);
  if (!is_first) return report_replacement(follower, item);
  return set_error(ROOTCAST_INVALID_ARGUMENT, "offset %zu is outside the %zu bytes of key %s at version %" PRIu64,
                   follower->offset, item->size, quote_bytes(follower->key).text, items->snapshot.version);
}

// Leaves the next entries, which may be none, in the transfer, and advances the follower past them.
static rootcast_status advance_follower(struct call *call, rootcast_follower *follower, struct freshness first) {
  struct transfer *transfer = &follower->transfer;
  if (!transfer->has_all_keys) {
    RETURN_IF_ERROR(read_changes(call, follower, first));
    if (follower->is_sequence) select_unread_keys(follower);
    transfer->has_all_keys = true;
  }
  RETURN_IF_ERROR((follower->is_sequence ? advance_sequence : advance_value)(call, follower));
  follower->snapshot = transfer->items.snapshot;
  follower->is_current = !transfer->is_truncated;
  return ROOTCAST_OK;
}

rootcast_status rootcast_read_follower(rootcast_follower *follower, const rootcast_options *options, rootcast_result *result) {
  if (result) *result = (rootcast_result){0};
  REQUIRE_POINTER(follower);
  struct call call;
  RETURN_IF_ERROR(start_read(&call, follower->session, options, result));
  if (atomic_exchange(&follower->has_reader, true))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "another thread is reading the follower of %s", quote_bytes(follower->key).text);
  struct freshness first = select_freshness(follower->session, &follower->start);
  struct freshness required = first;
  // A snapshot that an earlier call selected proves nothing about the latest version.
  if (follower->snapshot.store != 0 || follower->transfer.items.snapshot.store != 0)
    required = (struct freshness){MODE_AT_LEAST, follower->snapshot.version, 0};
  call.options.freshness = ROOTCAST_AT_LEAST; // every follower survives an expired snapshot
  call.options.token = follower->start.token;
  rootcast_status status;
  do {
    status = advance_follower(&call, follower, first);
  } while (should_poll_again(&call, status, follower->key, &follower->transfer));
  status = finish_transfer(&call, required, status, &follower->transfer, result);
  follower->has_reader = false;
  return status;
}

static rootcast_status open_follower(rootcast_session *session, rootcast_bytes key, const rootcast_options *options,
                                     rootcast_follower **follower) {
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  if (call.options.freshness == ROOTCAST_EXACT)
    return set_error(ROOTCAST_INVALID_ARGUMENT, "the freshness of a follower is an exact version: expected any other");
  rootcast_follower *created = *follower = allocate_zeroed(sizeof *created);
  created->session = session;
  created->key = copy_bytes(key);
  created->start = call.options;
  return ROOTCAST_OK;
}

rootcast_status rootcast_follow(rootcast_session *session, rootcast_bytes key, size_t offset, const rootcast_options *options,
                                rootcast_follower **follower) {
  REQUIRE_POINTER(follower);
  *follower = NULL;
  RETURN_IF_ERROR(check_key("key", key));
  RETURN_IF_ERROR(open_follower(session, key, options, follower));
  (*follower)->offset = offset;
  return ROOTCAST_OK;
}

rootcast_status rootcast_follow_sequence(rootcast_session *session, rootcast_bytes prefix, rootcast_bytes after_key,
                                         const rootcast_options *options, rootcast_follower **follower) {
  REQUIRE_POINTER(follower);
  *follower = NULL;
  RETURN_IF_ERROR(check_bytes("prefix", prefix, MAX_KEY_BYTES));
  RETURN_IF_ERROR(check_bytes("after_key", after_key, MAX_KEY_BYTES));
  RETURN_IF_ERROR(open_follower(session, prefix, options, follower));
  (*follower)->is_sequence = true;
  (*follower)->last_key = copy_bytes(after_key);
  return ROOTCAST_OK;
}

void rootcast_free_follower(rootcast_follower *follower) {
  if (!follower) return;
  reset_transfer(&follower->transfer);
  free(follower->chunk_hashes.data);
  free(follower->tail.data);
  free((void *)follower->last_key.data);
  free((void *)follower->key.data);
  free(follower);
}
