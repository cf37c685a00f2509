#include "api/http/static_files.h"

#include <algorithm>
#include <array>

#include "base/quoted_text.h"

namespace sivf {
namespace {

struct StaticFile {
  std::string_view path;
  std::string_view contents;
};

constexpr auto kFiles = std::to_array<StaticFile>({
#include "static_files.inc"
});

// The policy lets the dashboard load and run only this node's files.
constexpr std::string_view kHeaders =
    "Content-Security-Policy: default-src 'self'; img-src data:; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cache-Control: no-cache\r\n";

std::string_view GetContentType(std::string_view path) {
  if (path.ends_with(".json")) return "application/json";
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return "text/html; charset=utf-8";
}

}  // namespace

ApiResponse MakeStaticFileResponse(std::string_view path) {
  const auto* const file = std::ranges::find(kFiles, path, &StaticFile::path);
  if (file == kFiles.end()) {
    return MakeErrorResponse(absl::NotFoundError(
        absl::StrFormat("the server has no file %s", QuoteText(path))));
  }
  return {.body = std::string(file->contents),
          .headers = std::string(kHeaders),
          .content_type = GetContentType(path)};
}

}  // namespace sivf
