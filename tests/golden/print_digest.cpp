// Prints "TARGET DIGEST" for each SIMD target: the digest of the last state of a world file's run.
// It needs only the rules, so scripts/test-portability can build it for another processor.

#include "base/error.h"
#include "base/stream_hasher.h"
#include "entity/simd_target.h"
#include "support/crowd_simulation.h"

#ifdef THRONG_WITHOUT_OPENSSL
// No rule reads the world's hash, and the cross compilers have no OpenSSL.
throng::Hash128 throng::compute_file_hash(ByteSpan /*bytes*/) {
  return {};
}
#endif

int main(int argc, char** argv) try {
  using namespace throng;
  if (argc != 2) throw Error("usage: print_digest WORLD_FILE");
  const std::shared_ptr<const World> world = open_world(argv[1]);
  for (const std::string& target : list_simd_targets()) {
    select_simd_target(target);
    fmt::print("{} {}\n", target, compute_final_digest(world));
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
