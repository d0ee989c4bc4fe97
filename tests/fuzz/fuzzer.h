#pragma once

#include <vector>

#include "base/bytes.h"

// The two functions that each fuzzer defines.

namespace throng {

/// Valid inputs. The production encoders write them, so they follow each change of a format.
std::vector<Bytes> make_seed_inputs();

/// Rejects `input` by throwing CorruptDataError. Any other exception is a finding.
void test_input(ByteSpan input);

}  // namespace throng
