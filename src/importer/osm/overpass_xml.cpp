#include "importer/osm/overpass_xml.h"

#include <expat.h>

#include <memory>
#include <osmium/io/gzip_compression.hpp>

#include "base/error.h"
#include "scenario/text.h"

namespace throng {
namespace {

constexpr size_t kMaxRemarkSize = 1000;

class XmlScanner {
 public:
  XmlScanner(const osmium::io::File& file, bool is_rewriting) : is_rewriting_(is_rewriting) {
    XML_SetUserData(parser_.get(), this);
    XML_SetElementHandler(
        parser_.get(),
        [](void* self, const char* name, const char** attributes) {
          static_cast<XmlScanner*>(self)->start_element(name, attributes);
        },
        [](void* self, const char* name) { static_cast<XmlScanner*>(self)->end_element(name); });
    XML_SetCharacterDataHandler(parser_.get(), [](void* self, const char* text, int size) {
      auto& scanner = *static_cast<XmlScanner*>(self);
      if (scanner.is_in_remark_ && scanner.remark.size() < kMaxRemarkSize) scanner.remark.append(text, size);
    });
    const auto decompressor = osmium::io::CompressionFactory::instance().create_decompressor(
        file.compression(), osmium::io::detail::open_for_reading(file.filename()));
    for (bool is_final = false; !is_final;) {
      const std::string block = decompressor->read();
      is_final = block.empty();
      if (XML_Parse(parser_.get(), block.data(), static_cast<int>(block.size()), is_final) == XML_STATUS_OK)
        continue;
      throw InputError("XML parsing error at line {}: {}{}", XML_GetCurrentLineNumber(parser_.get()),
                       XML_ErrorString(XML_GetErrorCode(parser_.get())),
                       block.starts_with('{') ? "; for JSON from Overpass, repeat the query with [out:xml]"
                       : is_final             ? "; the file is incomplete"
                                              : "");
    }
  }

  std::string remark;
  bool has_refused_elements = false;
  std::string output;

 private:
  /// Editors mark a deleted object with action="delete", which libosmium ignores.
  static bool has_delete_action(const char** attributes) {
    for (; *attributes != nullptr; attributes += 2) {
      if (std::string_view(attributes[0]) == "action") return std::string_view(attributes[1]) == "delete";
    }
    return false;
  }

  static std::string format_start_tag(std::string_view name, const char** attributes) {
    std::string text = fmt::format("<{}", name);
    const bool is_deleted = has_delete_action(attributes);
    if (is_deleted) text += R"( visible="false")";
    for (; *attributes != nullptr; attributes += 2) {
      if (is_deleted && std::string_view(attributes[0]) == "visible") continue;
      text += fmt::format(" {}=\"", attributes[0]);
      for (const char character : std::string_view(attributes[1])) {
        text += character == '<' || character == '&' || character == '"'
                    ? fmt::format("&#{};", int{character})
                    : std::string(1, character);
      }
      text += '"';
    }
    return text + ">";
  }

  void start_element(std::string_view name, const char** attributes) {
    is_in_remark_ = name == "remark";
    has_refused_elements |=
        name == "center" || (is_in_member_ && name == "nd") || has_delete_action(attributes);
    if (name == "member") is_in_member_ = true;
    if (!is_rewriting_ || name == "center") return;
    (is_in_member_ && name == "nd" ? member_nodes_ : output) += format_start_tag(name, attributes);
    for (; name == "member" && *attributes != nullptr; attributes += 2) {
      if (std::string_view(attributes[0]) == "ref") member_id_ = attributes[1];
    }
  }

  void end_element(std::string_view name) {
    is_in_remark_ = false;
    if (name == "member") is_in_member_ = false;
    if (!is_rewriting_ || name == "center") return;
    if (name == "member" && !member_nodes_.empty()) {
      const char* attributes[] = {"id", member_id_.c_str(), nullptr};
      member_ways_ += format_start_tag("way", attributes) + std::exchange(member_nodes_, {}) + "</way>";
    }
    // They come last, so that a way that the file also lists with its tags takes precedence.
    if (name == "osm") output += member_ways_;
    (is_in_member_ ? member_nodes_ : output) += fmt::format("</{}>", name);
  }

  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser_{XML_ParserCreate(nullptr),
                                                                             XML_ParserFree};
  const bool is_rewriting_;
  bool is_in_remark_ = false;
  bool is_in_member_ = false;
  std::string member_id_;
  std::string member_nodes_;
  std::string member_ways_;
};

}  // namespace

std::optional<std::string> normalize_overpass_xml(const osmium::io::File& file) {
  const XmlScanner scanner(file, false);
  const std::string remark = convert_to_lower_case(scanner.remark);
  if (remark.find("error") != std::string::npos || remark.find("timeout") != std::string::npos) {
    throw InputError(
        "Overpass's answer is incomplete, because of {}; repeat the query with a longer [timeout] or a "
        "smaller area",
        quote_text(std::string_view(scanner.remark).substr(remark.find_first_not_of(" \n"))));
  }
  if (!scanner.has_refused_elements) return std::nullopt;
  return XmlScanner(file, true).output;
}

}  // namespace throng
