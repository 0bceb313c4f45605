#include "storage/replica/cursor_list.h"

namespace treecast {
namespace {

using Boundary = FrameVerifier::Boundary;

}  // namespace

bool Cursor::has_pending_jobs() const {
  const auto is_checking_seed = [](const PendingFrame& frame) {
    return frame.seed_check == PendingFrame::Step::kRunning;
  };
  return write_job_count > 0 || verifier.has_pending_jobs() || reuser.has_pending_jobs() ||
         std::ranges::any_of(verifier.get_frames(), is_checking_seed);
}

CursorList::CursorList(PipelineContext& context, const SeedVerifier& seed_verifier, JobScope::Observer observer,
                       FrameVerifier::FailureHandler failure_handler)
    : context_(context),
      seed_verifier_(seed_verifier),
      base_(std::async(std::launch::deferred, [sink = context.sink] { return sink->load_base(); })),
      observer_(std::move(observer)),
      failure_handler_(std::move(failure_handler)) {}

void CursorList::set_live_begin(std::optional<Offset> frame_begin) {
  if (live_begin_) abandoned_.insert({*live_begin_, frame_begin >= live_begin_ ? *frame_begin : kMaxOffset});
  if (frame_begin > live_begin_) abandoned_.erase({*frame_begin, kMaxOffset});
  live_begin_ = frame_begin;
}

std::optional<Range> CursorList::get_live_range() const {
  if (!live_begin_) return std::nullopt;
  return Range{*live_begin_, context_.window.get_stored().get_contiguous_end(*live_begin_)};
}

bool CursorList::place_cursors() {
  if (live_begin_ <= context_.window.get_stored().get_contiguous_end(0)) live_begin_.reset();
  check_boundaries();
  update_limits();
  const std::vector<Offset> offsets = list_required_offsets();
  for (Cursor& cursor : cursors_) cursor.is_active = is_required(cursor, offsets);
  remove_inactive_cursors();
  for (const Offset offset : offsets) {
    const Cursor* const cursor = find_cursor(offset);
    if (!cursor || (!will_reach(*cursor, offset) && cursor->verifier.get_used_range().end <= offset))
      add_cursor(offset);
  }
  check_boundaries();
  if (abandoned_.empty() || !std::ranges::all_of(cursors_, &Cursor::is_active)) return false;
  drop_abandoned_bytes();
  return true;
}

// A cursor at an unconfirmed offset has no frames, and no job that could outlive it unsafely.
void CursorList::check_boundaries() {
  const Offset live_end = get_live_range().value_or(Range{0, kMaxOffset}).end;
  Offset known_boundary = context_.window.get_verified().get_contiguous_end(0);
  for (auto cursor = cursors_.begin(); cursor != cursors_.end();) {
    FrameVerifier& verifier = cursor->verifier;
    const Offset begin = verifier.get_begin();
    if (begin == known_boundary) verifier.confirm_boundary();
    const bool is_inside_frame = verifier.get_boundary() != Boundary::kConfirmed && begin < known_boundary;
    if ((is_inside_frame || verifier.get_boundary() == Boundary::kRejected) && begin == live_end) {
      set_live_begin(std::nullopt);
    }
    if (verifier.get_boundary() == Boundary::kConfirmed) {
      known_boundary = context_.window.get_verified().get_contiguous_end(verifier.get_next_header_range().begin);
    }
    cursor = is_inside_frame ? cursors_.erase(cursor) : std::next(cursor);
  }
}

void CursorList::update_limits() {
  Offset next_begin = kMaxOffset;
  for (auto cursor = cursors_.rbegin(); cursor != cursors_.rend(); ++cursor) {
    const Offset begin = cursor->verifier.get_begin();
    const Range verified = context_.window.get_verified().find_first_overlap({begin, next_begin});
    cursor->verifier.set_limit(verified.empty() ? next_begin : verified.begin);
    if (cursor->verifier.get_boundary() != Boundary::kRejected) next_begin = begin;
  }
}

Cursor* CursorList::find_cursor(Offset offset) {
  const auto cursor = std::find_if(cursors_.rbegin(), cursors_.rend(),
                                   [&](const Cursor& other) { return other.verifier.get_begin() <= offset; });
  return cursor == cursors_.rend() ? nullptr : &*cursor;
}

std::vector<Offset> CursorList::list_required_offsets() const {
  const LogWindow& window = context_.window;
  std::vector<Offset> offsets{window.get_verified().get_contiguous_end(0), window.get_stored().get_contiguous_end(0)};
  if (live_begin_) offsets.push_back(get_live_range()->end);
  for (const Range stored : window.get_stored().get_ranges()) {
    const Range unverified = window.get_verified().find_first_gap(stored);
    if (stored.begin == 0 || unverified.empty()) continue;
    offsets.push_back(unverified.begin);
    break;
  }
  return offsets;
}

bool CursorList::will_reach(const Cursor& cursor, Offset offset) const {
  const Range used = cursor.verifier.get_used_range();
  return used.begin <= offset && offset < cursor.verifier.get_limit() &&
         context_.window.get_stored().contains({used.begin, offset}) &&
         context_.window.get_unloaded().find_first_overlap({used.end, offset}).empty();
}

bool CursorList::is_required(const Cursor& cursor, const std::vector<Offset>& offsets) const {
  // Frames cannot move between cursors, so one that has run past the live offset is replaced by two.
  const std::optional<Range> live = get_live_range();
  if (live && cursor.verifier.get_used_range().contains(live->end) && !will_reach(cursor, live->end)) return false;
  return std::ranges::any_of(offsets, [&](Offset offset) { return will_reach(cursor, offset); });
}

void CursorList::remove_inactive_cursors() {
  const size_t removed_count = cursors_.remove_if([this](const Cursor& cursor) {
    if (cursor.is_active || cursor.has_pending_jobs()) return false;
    for (const PendingFrame& frame : cursor.verifier.get_frames()) {
      for (const Range range : frame.seeded.get_ranges()) context_.window.drop(range);
    }
    context_.window.mark_unresolved(cursor.verifier.get_used_range());
    return true;
  });
  if (removed_count > 0) update_limits();
}

void CursorList::add_cursor(Offset begin) {
  const auto next =
      std::ranges::find_if(cursors_, [&](const Cursor& cursor) { return cursor.verifier.get_begin() > begin; });
  cursors_.emplace(next, context_, begin, seed_verifier_, base_, observer_, failure_handler_);
  update_limits();
}

void CursorList::drop_abandoned_bytes() {
  abandoned_.erase_all(context_.window.get_stored());
  for (const Cursor& cursor : cursors_) abandoned_.erase(cursor.verifier.get_used_range());
  for (const Range range : abandoned_.get_ranges()) context_.window.drop(range);
  abandoned_.clear();
}

}  // namespace treecast
