#include "viewer/assets.h"

#define EMBED_TEXT(symbol, path) \
  asm(".pushsection .rodata\n.global " #symbol "\n" #symbol ":\n.incbin \"" path "\"\n.byte 0\n.popsection")

EMBED_TEXT(kViewerPage, VIEWER_PAGE_PATH);
EMBED_TEXT(kViewerScript, VIEWER_SCRIPT_PATH);
