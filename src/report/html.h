#pragma once

#include <string>
#include <string_view>

#include "report/table.h"

namespace throng {

/// How every page starts.
inline constexpr std::string_view kPageHead = R"html(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
)html";

/// `text`, safe inside an element or a quoted attribute.
std::string escape_html(std::string_view text);

/// A self-contained page without scripts. `title` is text and `body` is HTML.
std::string render_page(std::string_view title, std::string_view body);

/// Empty without rows. A long table scrolls.
std::string render_table(const Table& table);

/// Empty without `text`.
std::string render_paragraph(std::string_view text, bool is_warning = false);

/// The HTML `figures`, side by side.
std::string render_figures(const std::string& figures);

/// A heading and the HTML `content`; empty without content.
std::string render_section(std::string_view heading, std::string_view content);

/// One entry of a legend; `label` is text. Its swatch is a border, because browsers print no backgrounds.
std::string render_legend_entry(std::string_view color, std::string_view label);

}  // namespace throng
