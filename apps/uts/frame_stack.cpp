#include "frame_stack.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace uts {
namespace {

using FrameWords = std::array<std::uint32_t, FrameStack::column_count>;

}  // namespace

Frame FrameStack::get_frame(std::size_t index) const {
  FrameWords words;
  for (std::size_t column = 0; column < column_count; ++column) {
    words[column] = words_[column * stride_ + index];
  }
  return std::bit_cast<Frame>(words);
}

void FrameStack::set_frame(std::size_t index, const Frame& frame) {
  const auto words = std::bit_cast<FrameWords>(frame);
  for (std::size_t column = 0; column < column_count; ++column) {
    words_[column * stride_ + index] = words[column];
  }
}

void FrameStack::push_frame(const Frame& frame) {
  reserve(size_ + 1);
  set_frame(size_++, frame);
}

FrameStack FrameStack::split_off() {
  // Near the bottom, one frame can hold most of the work, so intervals are halved. Elsewhere frames alternate
  // between the stacks, which keeps the total frame count constant.
  constexpr std::size_t halved_frame_count = 32;
  FrameStack other;
  other.reserve(size_ / 2 + halved_frame_count);
  std::size_t kept_count = 0;
  bool is_other_next = false;
  for (std::size_t index = 0; index < size_; ++index) {
    Frame frame = get_frame(index);
    const std::uint32_t child_count = frame.child_end - frame.child_begin;
    const std::uint32_t half_count =
        index < halved_frame_count || child_count > max_child_count ? child_count / 2 : 0;
    std::uint32_t moved_count = half_count;
    if (child_count > 2 * half_count) {
      moved_count = is_other_next ? child_count - half_count : half_count;
      is_other_next = !is_other_next;
    }
    if (moved_count > 0) {
      other.push_frame({frame.state, frame.child_depth, frame.child_end - moved_count, frame.child_end});
    }
    if (moved_count < child_count) {
      frame.child_end -= moved_count;
      set_frame(kept_count++, frame);
    }
  }
  size_ = kept_count;
  return other;
}

FrameStack FrameStack::split_top(std::size_t frame_count) {
  FrameStack other;
  other.append(*this, size_ - frame_count);
  size_ -= frame_count;
  return other;
}

void FrameStack::append(const FrameStack& other, std::size_t begin) {
  const std::size_t frame_count = other.size_ - begin;
  reserve(size_ + frame_count);
  for (std::size_t column = 0; column < column_count; ++column) {
    std::copy_n(other.words_.data() + column * other.stride_ + begin, frame_count,
                words_.data() + column * stride_ + size_);
  }
  size_ += frame_count;
}

void FrameStack::encode(lifeline::Encoder& encoder) const {
  encoder.write(static_cast<std::uint32_t>(size_));
  for (std::size_t column = 0; column < column_count && size_ > 0; ++column) {
    encoder.write_raw(words_.data() + column * stride_, size_ * sizeof(std::uint32_t));
  }
}

void FrameStack::decode(lifeline::Decoder& decoder) {
  const std::size_t frame_count = decoder.read<std::uint32_t>();
  const std::size_t column_size = frame_count * sizeof(std::uint32_t);
  const auto bytes = decoder.read_raw(column_count * column_size);
  size_ = 0;
  reserve(frame_count);
  for (std::size_t column = 0; column < column_count && frame_count > 0; ++column) {
    std::memcpy(words_.data() + column * stride_, bytes.data() + column * column_size, column_size);
  }
  size_ = frame_count;
}

void FrameStack::divide_intervals(std::size_t frame_count) {
  for (std::size_t previous_size = 0; previous_size < size_ && size_ < frame_count;) {
    previous_size = size_;
    for (std::size_t index = 0; index < previous_size && size_ < frame_count; ++index) {
      const std::uint32_t child_begin = words_[begin_column * stride_ + index];
      const std::uint32_t child_count = words_[end_column * stride_ + index] - child_begin;
      if (child_count > 1) {
        Frame upper_half = get_frame(index);
        upper_half.child_begin += child_count / 2;
        words_[end_column * stride_ + index] = upper_half.child_begin;
        push_frame(upper_half);
      }
    }
  }
}

void FrameStack::grow_capacity(std::size_t capacity) {
  // The offset of 9 cache lines maps equal indices of the columns to different cache sets.
  const std::size_t stride = std::bit_ceil(capacity) + 9 * 16;
  std::vector<std::uint32_t> words(column_count * stride);
  for (std::size_t column = 0; column < column_count; ++column) {
    std::copy_n(words_.data() + column * stride_, size_, words.data() + column * stride);
  }
  words_ = std::move(words);
  stride_ = stride;
}

}  // namespace uts
