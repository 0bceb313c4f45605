#include "net/tcp/tcp_connector.h"

#include <algorithm>

#include "net/socket_address.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Far fewer than kMaxHandshakeCount, so that a burst of connections is answered before it replaces itself.
constexpr int kMaxAcceptsPerTurn = 8;

}  // namespace

class TcpConnector::ServiceListener final : public Listener {
 public:
  ServiceListener(TcpConnector& connector, const Service& service) : connector_(connector), service_(service) {
    connector_.listeners_.push_back(this);
  }
  ~ServiceListener() override { std::erase(connector_.listeners_, this); }

  std::unique_ptr<Connection> accept_connection() override {
    while (!sessions_.empty()) {
      TcpSession session = std::move(sessions_.front());
      sessions_.pop_front();
      // The handshake tries the keys of all services.
      const std::vector<ClusterKey>& secrets = service_.follower_secrets;
      if (std::ranges::count(secrets.empty() ? connector_.options_.get_keys() : secrets, session.cluster_key) == 0)
        continue;
      return std::make_unique<TcpConnection>(connector_.pool_, std::move(session));
    }
    return nullptr;
  }
  /// Drops `session` if the user has stopped accepting.
  void queue_session(TcpSession session) {
    if (sessions_.size() < kMaxHandshakeCount) sessions_.push_back(std::move(session));
  }
  const Service& get_service() const { return service_; }

 private:
  TcpConnector& connector_;
  Service service_;
  std::deque<TcpSession> sessions_;
};

TcpConnector::TcpConnector(EventLoop& loop, TcpConnectorOptions options)
    : loop_(loop), options_(std::move(options)), keys_(options_.get_keys()), pool_(loop, options_.threads) {
  start_listening(TimePoint::clock::now());
}

TcpConnector::~TcpConnector() { stop_listening(); }

std::unique_ptr<Connection> TcpConnector::open_connection(const Address& address, const Service& service) {
  std::unique_ptr<TcpSocket> socket;
  try {
    socket = TcpSocket::open_connecting_socket(options_.listen_address, address, service.channel.dscp,
                                               service.max_packet_size);
  } catch (const Error&) {
    loop_.post([] {});  // There is no route or no descriptor. The user's next poll finds the connection closed.
  }
  const ClusterKey key = service.follower_secrets.empty() ? options_.select_key(service.channel.id, address)
                                                          : service.follower_secrets.front();
  return std::make_unique<TcpConnection>(pool_, std::move(socket), key, service);
}

std::unique_ptr<Listener> TcpConnector::open_listener(const Service& service) {
  return std::make_unique<ServiceListener>(*this, service);
}

TimePoint TcpConnector::flush(TimePoint now) {
  if (options_.get_keys() != keys_) {
    keys_ = options_.get_keys();
    pool_.close_connections_except(keys_);
  }
  pool_.flush(now);
  if (now >= listen_retry_time_) start_listening(now);
  while (!handshakes_.empty() && handshakes_.front().deadline <= now) handshakes_.pop_front();
  return std::min(listen_retry_time_, handshakes_.empty() ? kInfiniteFuture : handshakes_.front().deadline);
}

void TcpConnector::change_address(const Address& address) {
  if (std::exchange(options_.listen_address, address) == address) return;
  stop_listening();
  handshakes_.clear();
  pool_.close_connections_except({});
  start_listening(TimePoint::clock::now());
}

std::optional<Address> TcpConnector::get_listen_address() const {
  return listening_socket_ ? std::optional(get_bound_address(listening_socket_->get_descriptor())) : std::nullopt;
}

void TcpConnector::start_listening(TimePoint now) {
  try {
    listening_socket_ = TcpSocket::open_listening_socket(options_.listen_address);
    loop_.watch_descriptor(listening_socket_->get_descriptor(), [this] { accept_sockets(); });
    listen_failure_.reset();
    listen_retry_time_ = kInfiniteFuture;
  } catch (const Error& error) {
    listen_failure_ = error.what();
    listen_retry_time_ = now + kListenRetryInterval;
  }
}

void TcpConnector::stop_listening() {
  if (listening_socket_) loop_.unwatch_descriptor(listening_socket_->get_descriptor());
  listening_socket_.reset();
}

void TcpConnector::accept_sockets() {
  try {
    for (int count = 0; count < kMaxAcceptsPerTurn; ++count) {
      std::unique_ptr<TcpSocket> socket = listening_socket_->accept_socket();
      if (!socket) return;
      start_handshake(std::move(socket));
    }
  } catch (const Error& error) {
    // The process is out of descriptors or memory. Peers are refused meanwhile, instead of waiting.
    stop_listening();
    listen_failure_ = error.what();
    listen_retry_time_ = TimePoint::clock::now() + kListenRetryInterval;
  }
}

void TcpConnector::start_handshake(std::unique_ptr<TcpSocket> socket) {
  if (handshakes_.size() == kMaxHandshakeCount) handshakes_.pop_front();
  const auto entry = handshakes_.insert(handshakes_.end(), {TimePoint::clock::now() + kHandshakeTimeout});
  const auto find_service = [this](const HandshakePayload& request) {
    const ServiceListener* const listener = find_listener(request);
    return listener ? &listener->get_service() : nullptr;
  };
  const auto complete_handshake = [this, entry](std::optional<TcpSession> session) {
    handshakes_.erase(entry);
    ServiceListener* const listener = session ? find_listener(session->parameters) : nullptr;
    if (listener) listener->queue_session(std::move(*session));
  };
  std::vector<ClusterKey> keys = options_.get_keys();
  for (const ServiceListener* listener : listeners_)
    std::ranges::copy(listener->get_service().follower_secrets, std::back_inserter(keys));
  entry->handshake =
      std::make_unique<TcpHandshake>(loop_, std::move(socket), std::move(keys), find_service, complete_handshake);
}

TcpConnector::ServiceListener* TcpConnector::find_listener(const HandshakePayload& request) const {
  const auto listener = std::find_if(listeners_.rbegin(), listeners_.rend(), [&](const ServiceListener* candidate) {
    const Service& service = candidate->get_service();
    return service.channel.id == request.channel_id && service.session_tag == request.session_tag;
  });
  return listener == listeners_.rend() ? nullptr : *listener;
}

}  // namespace treecast
