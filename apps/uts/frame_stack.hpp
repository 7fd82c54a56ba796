#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "lifeline/serialization.hpp"
#include "tree.hpp"

namespace uts {

/// A node that has been counted, and the nonempty interval of its children that are still to be hashed.
/// Depth 0 marks the frame whose only child is the root.
struct Frame {
  State state{};
  std::uint32_t child_depth = 0;
  std::uint32_t child_begin = 0;
  std::uint32_t child_end = 0;
};

inline constexpr Frame root_frame = {.child_end = 1};

/// A stack of frames as a structure of arrays, with one column for each word of a Frame.
class FrameStack {
 public:
  static constexpr std::size_t depth_column = state_word_count;
  static constexpr std::size_t begin_column = state_word_count + 1;
  static constexpr std::size_t end_column = state_word_count + 2;
  static constexpr std::size_t column_count = state_word_count + 3;

  FrameStack() = default;
  FrameStack(FrameStack&& other) noexcept { *this = std::move(other); }
  FrameStack& operator=(FrameStack&& other) noexcept {
    words_ = std::exchange(other.words_, {});
    stride_ = std::exchange(other.stride_, 0);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] Frame get_frame(std::size_t index) const;
  [[nodiscard]] bool has_single_child() const {
    return size_ == 1 && words_[end_column * stride_] - words_[begin_column * stride_] == 1;
  }
  void push_frame(const Frame& frame);

  /// Removes about half of the pending children and returns them. Returns an empty stack if fewer than two
  /// children are pending. Never leaves this stack empty.
  FrameStack split_off();

  /// Removes and returns the top `frame_count` frames.
  FrameStack split_top(std::size_t frame_count);

  /// Pushes the frames of `other` from index `begin`.
  void append(const FrameStack& other, std::size_t begin = 0);

  void encode(lifeline::Encoder& encoder) const;
  void decode(lifeline::Decoder& decoder);

  /// Divides intervals until the stack has `frame_count` frames or every interval has one child.
  void divide_intervals(std::size_t frame_count);

  /// Makes the elements below index `capacity` of every column accessible.
  void reserve(std::size_t capacity) {
    if (capacity > stride_) {
      grow_capacity(capacity);
    }
  }

  /// Word `column` of frame `index` is at `get_words()[column * get_stride() + index]`.
  [[nodiscard]] std::uint32_t* get_words() { return words_.data(); }
  [[nodiscard]] std::size_t get_stride() const { return stride_; }
  void set_size(std::size_t size) { size_ = size; }

 private:
  void set_frame(std::size_t index, const Frame& frame);
  void grow_capacity(std::size_t capacity);

  std::vector<std::uint32_t> words_;
  std::size_t stride_ = 0;
  std::size_t size_ = 0;
};

}  // namespace uts
