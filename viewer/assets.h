#pragma once

// The files of the viewer and the console as null-terminated text, embedded at build time.
extern "C" const char kViewerPage[];
extern "C" const char kViewerScript[];
extern "C" const char kConsolePage[];
extern "C" const char kConsoleScript[];
