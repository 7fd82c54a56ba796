#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "lifeline/serialization.hpp"

namespace lifeline {

namespace detail {
struct MappedFile;

/// Throws std::runtime_error if a mapped file was written to since it was mapped.
void check_mapped_files();

/// Also reads the files whose modification time can miss a write.
void verify_mapped_files();
}  // namespace detail

/// A read-only file that each node maps into its memory, for inputs that are too large to send. It is a field
/// of the problem, which `Arguments::add` binds to a path. Its encoding has the file's fingerprint, not its
/// contents, and a node joins only if its file has that fingerprint.
///
/// Copies are cheap, and the contents stay valid until the process exits. All const members are thread-safe.
class InputFile {
 public:
  /// False for an option that was not given. The contents are then empty.
  [[nodiscard]] bool has_value() const { return file_ != nullptr; }

  [[nodiscard]] std::size_t size() const { return contents_.size(); }
  [[nodiscard]] std::string_view get_text() const { return contents_; }
  [[nodiscard]] std::span<const std::byte> get_bytes() const { return std::as_bytes(std::span(contents_)); }

  /// Returns the contents from byte `offset` on as elements of T. Throws InputError unless `offset` is
  /// aligned for T, and the rest is a whole number of elements.
  template <typename T>
    requires std::is_trivially_copyable_v<T>
  [[nodiscard]] std::span<const T> get_array(std::size_t offset = 0) const {
    if (offset > size() || offset % alignof(T) != 0 || (size() - offset) % sizeof(T) != 0) [[unlikely]] {
      throw_array_error(offset, sizeof(T), alignof(T));
    }
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast): the mapping holds objects of any such
    // type.
    return {reinterpret_cast<const T*>(contents_.data() + offset), (size() - offset) / sizeof(T)};
  }

  /// The absolute path on this node. It may differ between nodes, so a result must not depend on it.
  [[nodiscard]] std::string get_path() const;

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);

 private:
  friend class Arguments;

  void set_file(const detail::MappedFile* file);
  [[noreturn]] void throw_array_error(std::size_t offset, std::size_t element_size,
                                      std::size_t alignment) const;

  const detail::MappedFile* file_ = nullptr;
  std::string_view contents_;
};

}  // namespace lifeline
