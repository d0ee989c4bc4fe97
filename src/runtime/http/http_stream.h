#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>

#include "base/bytes.h"
#include "runtime/process.h"
#include "runtime/transport/client_identity.h"

namespace throng {

/// The client has closed the connection, or was too slow.
class ConnectionLostError : public Error {
  using Error::Error;
};

/// The server's end of an HTTP connection. It bounds the total time of a transfer, so that a client cannot
/// hold a thread by sending or receiving slowly. Transfers throw ConnectionLostError.
class HttpStream {
 public:
  /// `socket` is non-blocking. `tls_context` is null for plain HTTP.
  HttpStream(int socket, SSL_CTX* tls_context);

  /// Starts the time limit of the following reads or writes, the TLS handshake included.
  void start_transfer();

  /// Reads at least one byte, and returns the count.
  size_t read_some(std::span<uint8_t> output);
  void write_bytes(ByteSpan input);

  /// After a read. Without TLS, only an administrator can connect.
  ClientIdentity identify_client() const;

 private:
  /// Repeats a non-blocking read or write until it transfers bytes.
  template <typename Operation>
  size_t transfer_bytes(short plain_event, const Operation& operation);

  int socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  Clock::time_point deadline_;
};

}  // namespace throng
