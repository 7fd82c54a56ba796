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
///
/// - A node without problem arguments uses the founder's path. It reads the file once before it joins, which
///   does not count toward the join timeout, and exits 1 if the file is missing or differs.
/// - A write to the file fails the job with `input_file_changed`. Its size and modification time are checked
///   before any result is published, so checkpoints wait while its server stalls.
/// - Renaming, replacing or deleting the file does not affect a node that has mapped it, except on NFS, whose
///   server can free the file.
/// - A tmpfs sets no time for a write through a mapping, so a file there is also hashed again. Each process
///   copies it once anyone has had it open for writing, or if another user owns it.
class InputFile {
 public:
  /// False for an option that was not given. The contents are then empty.
  [[nodiscard]] bool has_value() const { return file_ != nullptr; }

  /// The size of the contents in bytes.
  [[nodiscard]] std::size_t size() const { return contents_.size(); }
  /// Returns the contents as characters.
  [[nodiscard]] std::string_view get_text() const { return contents_; }
  /// Returns the contents as bytes.
  [[nodiscard]] std::span<const std::byte> get_bytes() const { return std::as_bytes(std::span(contents_)); }

  /// Returns the contents from byte `offset` on as elements of T. Throws InputError unless `offset` is
  /// aligned for T, and the rest is a whole number of elements. Call it in `validate` too, to refuse such a
  /// file early.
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

  /// For the library: the encoding identifies the contents by their fingerprint.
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
