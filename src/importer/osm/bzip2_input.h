#pragma once

namespace throng {

/// Makes libosmium read bzip2 files of any number of streams. Its own decompressor, which must not be
/// included, omits the streams that start in its last read buffer.
void register_bzip2_input();

}  // namespace throng
