# Script: writes OUTPUT, a C++ file that defines the constant NAME as a hash of the files in SOURCES.
# Line breaks, indentation and lines that hold only a comment do not count.
set(hashes "")
foreach(source ${SOURCES})
  file(READ ${source} text)
  string(REGEX REPLACE "\n[ \t]*//[^\n]*" "" text "\n${text}")
  string(REGEX REPLACE "[ \t\r\n]+" " " text "${text}")
  string(SHA256 hash "${text}")
  list(APPEND hashes ${hash})
endforeach()
list(SORT hashes)
string(SHA256 hash "${hashes}")
string(SUBSTRING ${hash} 0 8 version)
file(WRITE ${OUTPUT} "#include <cstdint>\nnamespace throng {\nextern const uint32_t ${NAME} = 0x${version};\n}\n")
