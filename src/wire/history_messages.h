#pragma once

// The messages by which a sender learns which logs of a dataset the members keep.
// A reply repeats the request's Message::transfer_id, which is random, and its Message::origin, which is the member.

#include "wire/announcement.h"

namespace treecast {

struct KeptLog {
  TransferIdentity identity;     ///< Only the id is set for an unfinished log, except in a label search.
  uint64_t content_size = 0;     ///< 0 for an unfinished log.
  uint64_t frame_file_size = 0;  ///< 0 if the member has deleted the version.

  void visit_fields(auto& visit) { visit(identity, content_size, frame_file_size); }
};

struct KeptLogsRequest {
  std::string dataset;
  std::optional<std::string> label;  ///< Selects the published version. Default: the current one.
  uint8_t dscp = 0;                  ///< For the reply.
  bool is_label_search = false;      ///< The reply has only logs of `label`. See LabelSearch.

  void visit_fields(auto& visit) { visit(dataset, label, dscp, is_label_search); }
};

struct KeptLogs {
  std::optional<KeptLog> published;
  std::optional<KeptLog> unfinished;
  bool has_error = false;                   ///< The member could not read what it keeps.
  bool is_label_bound = false;              ///< This and the next field are set only for a label search.
  std::vector<std::string> selected_names;  ///< A few members that a canary of the label has selected.

  void visit_fields(auto& visit) { visit(published, unfinished, has_error, is_label_bound, selected_names); }
};

}  // namespace treecast
