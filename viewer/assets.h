#pragma once

// The viewer's files as null-terminated text, embedded at build time.
extern "C" const char kViewerPage[];
extern "C" const char kViewerScript[];
