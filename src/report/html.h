#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace throng {

/// `text`, safe inside an element or a quoted attribute.
std::string escape_html(std::string_view text);

/// A self-contained page without scripts. `title` is text and `body` is HTML.
std::string render_page(std::string_view title, std::string_view body);

/// A number with thousands separators, a string, or a dash for null. `is_signed` adds a plus sign.
std::string format_value(const nlohmann::ordered_json& value, bool is_signed = false);

/// A table of text; empty without rows. A long table scrolls.
std::string render_table(const std::vector<std::string>& headings,
                         const std::vector<std::vector<std::string>>& rows);

/// A heading and the HTML `content`; empty without content.
std::string render_section(std::string_view heading, std::string_view content);

/// One entry of a legend; `label` is text.
std::string render_legend_entry(std::string_view color, std::string_view label);

}  // namespace throng
