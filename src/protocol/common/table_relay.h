#pragma once

#include "protocol/common/messenger.h"

namespace throng {

/// Sends a congestion table to `delivery.relay_addresses()`. A large one, or one for many nodes, travels
/// along a tree: each receiver calls this function with what it has received. A process sends at most
/// `max_send_bytes`, or else three copies.
void relay_table(Messenger& messenger, const wire::TableDelivery& delivery, const SharedBytes& bytes,
                 size_t max_send_bytes);

}  // namespace throng
