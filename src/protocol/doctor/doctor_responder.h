#pragma once

#include <map>

#include "protocol/environment.h"

namespace treecast {

/// The receiver's side of `doctor`. It keeps a run's state in memory, until a few seconds after its last request.
///
/// A disk measurement starts only for a signed request that carries the current challenge, which then changes.
/// A replayed request therefore causes no disk work.
class DoctorResponder {
 public:
  using DiskCallback = std::function<void(const DiskMeasurement&)>;

  struct Inputs {
    std::string name;
    std::string software_version;
    uint32_t receive_buffer_size = 0;
    Verifier verifier;
    /// False while joining a group would overload the link of a receiver that is catching up.
    std::function<bool(TimePoint now)> may_join_group;
    /// Starts a measurement. The callback runs later, and not after the responder's destruction.
    std::function<void(TimePoint now, DiskCallback)> measure_disk;
    bool is_host_name = false;
  };

  DoctorResponder(Environment& environment, Inputs inputs);

  /// Ignores the messages of transfers.
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct RunState {
    Channel channel;
    DoctorReply reply;
    TimePoint expiry;
  };
  using RunMap = std::map<TransferId, RunState>;

  bool is_authentic(const Signed<DoctorRequest>& request);
  void probe_peers(const Signed<DoctorRequest>& request, const RunState& run);
  void handle_peer_request(const DoctorPeerRequest& peer_request);
  void handle_request(const Signed<DoctorRequest>& signed_request, const Address& source_address, TimePoint now);
  void handle_probe(const DoctorProbe& probe, TransferId run_id);
  void begin_run(const Channel& run, TimePoint now);
  void end_run(RunMap::iterator run);
  RunMap::iterator find_oldest_run();
  void start_measurement(TimePoint now);
  void renew_challenge();

  Environment& environment_;
  Inputs inputs_;
  RunMap runs_;
  uint64_t challenge_ = 0;
  bool is_measuring_ = false;
};

}  // namespace treecast
