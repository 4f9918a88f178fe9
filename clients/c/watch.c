// Watches. A watch advances only when a batch is complete, so a failed call loses no change.
#include "internal.h"

struct rootcast_watch {
  rootcast_session *session;
  rootcast_bytes key;
  bool is_prefix;
  atomic_bool has_reader;
  rootcast_options start; // selects the first batch's snapshot
  // Where the consumer is. It is zero before the first batch of a watch that starts with the state.
  rootcast_token snapshot;
  // After a reset, the target's keys and versions in snapshot, in order and without values.
  bool has_reset;
  struct items known;
  struct transfer transfer;
  // A first batch that an earlier call began can be too old for the call that completes it.
  // It is then withheld, and receives the later changes until it is fresh enough.
  bool is_withholding;
  struct items withheld;
};

void reset_transfer(struct transfer *transfer) {
  free_items(&transfer->items);
  *transfer = (struct transfer){0};
}

rootcast_status poll_page(struct call *call, rootcast_bytes key, bool is_prefix, uint64_t since_version, bool should_wait,
                          struct transfer *transfer) {
  struct cursor *cursor = &transfer->cursor;
  struct request request = {.call = call};
  if (cursor->size == 0) transfer->base_version = since_version;
  // The jitter spreads the requests of watches that started together.
  if (cursor->size == 0 && should_wait) request.extra_timeout = WATCH_POLL_TIMEOUT - draw_below(WATCH_POLL_TIMEOUT / 2);
  while (start_attempt(&request)) {
    struct buffer *frame = begin_frame(&request, TYPE_WATCH, TYPE_WATCH_REPLY);
    append_bytes(frame, key);
    append_uint(frame, is_prefix);
    append_uint(frame, transfer->base_version);
    append_uint(frame, transfer->items.snapshot.version); // Until
    append_bytes(frame, (rootcast_bytes){cursor->data, cursor->size});
    if (exchange_frames(&request)) accept_page(&request, true, cursor, &transfer->items, &transfer->base_version);
  }
  return request.status;
}

bool should_poll_again(struct call *call, rootcast_status status, rootcast_bytes key, struct transfer *transfer) {
  if (!should_restart(call, status, &transfer->items)) {
    if (status != ROOTCAST_OK || transfer->items.count > 0) return false;
    record_failure(call, set_error(ROOTCAST_NOT_FRESH, "%s has no change after version %" PRIu64, quote_bytes(key).text,
                                   transfer->items.snapshot.version));
  }
  reset_transfer(transfer);
  return true;
}

rootcast_status finish_transfer(struct call *call, struct freshness freshness, rootcast_status status, struct transfer *transfer,
                                rootcast_result *result) {
  struct items no_items = {0};
  bool can_resume = rootcast_is_retryable(status) || status == ROOTCAST_CANCELED;
  status = finish_read(call, freshness, status, can_resume ? &no_items : &transfer->items, result);
  if (!can_resume) reset_transfer(transfer);
  return status;
}

static int compare_items(const void *left, const void *right) {
  return compare_bytes(((const struct item *)left)->entry.key, ((const struct item *)right)->entry.key);
}

// Returns the modified version of item's key in the sorted items, or zero.
static uint64_t find_version(const struct items *items, const struct item *item) {
  const struct item *found = items->count > 0 ? bsearch(item, items->elements, items->count, sizeof *item, compare_items) : NULL;
  return found ? found->entry.modified_version : 0;
}

// Reads the target's whole state, and adds a deletion for each known key that it lacks.
static rootcast_status read_state(struct call *call, const rootcast_watch *watch, struct freshness freshness,
                                  struct cursor *cursor, struct items *state) {
  if (!watch->is_prefix) return read_items(call, TYPE_READ, freshness, &watch->key, 1, state);
  RETURN_IF_ERROR(list_items(call, freshness, watch->key, 0, cursor, state));
  size_t present_count = state->count;
  for (size_t index = 0; index < watch->known.count; index++) {
    const struct item *known = &watch->known.elements[index];
    if (find_version(&(struct items){.elements = state->elements, .count = present_count}, known) != 0) continue;
    push_item(state, (struct item){.entry = copy_entry(known->entry.key, (rootcast_bytes){0}, 0)});
  }
  if (state->count > present_count) qsort(state->elements, state->count, sizeof *state->elements, compare_items);
  return ROOTCAST_OK;
}

static void remove_known_items(const struct items *known, struct items *changes) {
  size_t kept_count = 0;
  for (size_t index = 0; index < changes->count; index++) {
    struct item change = changes->elements[index];
    if (find_version(known, &change) == change.entry.modified_version) {
      free_entry(change.entry);
    } else {
      changes->elements[kept_count++] = change;
    }
  }
  changes->count = kept_count;
}

static void merge_changes(struct items *known, const struct items *changes, bool has_values) {
  struct items merged = {0};
  size_t known_index = 0;
  for (size_t index = 0; index < changes->count; index++) {
    const struct item *change = &changes->elements[index];
    for (int order; known_index < known->count && (order = compare_items(&known->elements[known_index], change)) <= 0;
         known_index++) {
      if (order < 0) push_item(&merged, known->elements[known_index]);
      if (order == 0) free_entry(known->elements[known_index].entry);
    }
    uint64_t version = change->entry.modified_version;
    if (version == 0) continue;
    rootcast_entry entry = copy_entry(change->entry.key, has_values ? change->entry.value : (rootcast_bytes){0}, version);
    push_item(&merged, (struct item){.entry = entry});
  }
  while (known_index < known->count) push_item(&merged, known->elements[known_index++]);
  free(known->elements);
  *known = merged;
}

// Completes the transfer, except for its chunked values.
static rootcast_status read_changed_keys(struct call *call, rootcast_watch *watch, struct freshness first) {
  struct transfer *transfer = &watch->transfer;
  bool is_first = watch->snapshot.store == 0;
  if (!is_first && !transfer->is_state) {
    rootcast_status status;
    do {
      status = poll_page(call, watch->key, watch->is_prefix, watch->snapshot.version, !watch->is_withholding, transfer);
    } while (status == ROOTCAST_OK && transfer->cursor.size > 0);
    if (status != ROOTCAST_SNAPSHOT_EXPIRED) return status;
    reset_transfer(transfer);
  }
  transfer->is_state = true;
  // If the store could not compare with the snapshot, a newer one exists.
  struct freshness freshness = is_first ? first : (struct freshness){MODE_AT_LEAST, watch->snapshot.version + 1, 0};
  return read_state(call, watch, freshness, &transfer->cursor, &transfer->items);
}

// Reads the changes after the watch's snapshot, which may be none, and advances the watch past them.
static rootcast_status advance_watch(struct call *call, rootcast_watch *watch, struct freshness first, bool *is_reset) {
  struct transfer *transfer = &watch->transfer;
  struct items *changes = &transfer->items;
  if (!transfer->has_all_keys) {
    RETURN_IF_ERROR(read_changed_keys(call, watch, first));
    if (transfer->is_state || watch->has_reset) remove_known_items(&watch->known, changes);
    transfer->has_all_keys = true;
  }
  RETURN_IF_ERROR(fetch_chunked_values(call, changes));
  *is_reset = transfer->is_state && !watch->has_reset;
  watch->has_reset |= transfer->is_state;
  watch->snapshot = changes->snapshot;
  if (watch->has_reset) merge_changes(&watch->known, changes, false);
  return ROOTCAST_OK;
}

// advance_watch for a first batch that an earlier call began. The result satisfies first, which is the current call's.
static rootcast_status resume_first_batch(struct call *call, rootcast_watch *watch, struct freshness first, bool *is_reset) {
  struct transfer *transfer = &watch->transfer;
  struct items required = {.snapshot.version = first.version};
  if (first.mode != MODE_AT_LEAST) RETURN_IF_ERROR(read_items(call, TYPE_READ, first, NULL, 0, &required));
  while (!watch->is_withholding || watch->snapshot.version < required.snapshot.version) {
    // A request with Until is answered at once, even if the target has no change.
    if (watch->is_withholding && transfer->items.snapshot.store == 0)
      transfer->items.snapshot.version = required.snapshot.version;
    bool is_state;
    RETURN_IF_ERROR(advance_watch(call, watch, first, &is_state));
    if (is_state) {
      watch->withheld = transfer->items;
      transfer->items = (struct items){0};
    } else {
      merge_changes(&watch->withheld, &transfer->items, true);
    }
    watch->is_withholding = true;
    reset_transfer(transfer);
  }
  reset_transfer(transfer);
  transfer->items = watch->withheld;
  transfer->items.snapshot = watch->snapshot;
  watch->withheld = (struct items){0};
  watch->is_withholding = false;
  *is_reset = true;
  return ROOTCAST_OK;
}

rootcast_status rootcast_read_watch(rootcast_watch *watch, const rootcast_options *options, rootcast_result *result) {
  if (result) *result = (rootcast_result){0};
  REQUIRE_POINTER(watch);
  struct call call;
  RETURN_IF_ERROR(start_read(&call, watch->session, options, result));
  if (atomic_exchange(&watch->has_reader, true))
    return set_error(ROOTCAST_INVALID_ARGUMENT, "another thread is reading the watch of %s", quote_bytes(watch->key).text);
  struct freshness first = select_freshness(watch->session, &watch->start);
  call.options.freshness = ROOTCAST_AT_LEAST; // every watch survives an expired snapshot
  call.options.token = watch->start.token;
  struct transfer *transfer = &watch->transfer;
  bool is_resumed = watch->is_withholding || (watch->snapshot.store == 0 && transfer->items.snapshot.store != 0);
  rootcast_status status;
  do {
    status = (is_resumed ? resume_first_batch : advance_watch)(&call, watch, first, &result->is_reset);
  } while (!(status == ROOTCAST_OK && result->is_reset) && should_poll_again(&call, status, watch->key, transfer));
  status = finish_transfer(&call, first, status, transfer, result);
  watch->has_reader = false;
  return status;
}

rootcast_status rootcast_open_watch(rootcast_session *session, rootcast_bytes key, bool is_prefix,
                                    const rootcast_options *options, rootcast_watch **watch) {
  REQUIRE_POINTER(watch);
  *watch = NULL;
  struct call call;
  RETURN_IF_ERROR(start_call(&call, session, options));
  RETURN_IF_ERROR(is_prefix ? check_bytes("prefix", key, MAX_KEY_BYTES) : check_key("key", key));
  rootcast_watch *created = *watch = allocate_zeroed(sizeof *created);
  created->session = session;
  created->key = copy_bytes(key);
  created->is_prefix = is_prefix;
  created->start = call.options;
  if (call.options.freshness == ROOTCAST_EXACT) created->snapshot = call.options.token;
  return ROOTCAST_OK;
}

void rootcast_free_watch(rootcast_watch *watch) {
  if (!watch) return;
  free_items(&watch->known);
  free_items(&watch->withheld);
  reset_transfer(&watch->transfer);
  free((void *)watch->key.data);
  free(watch);
}
