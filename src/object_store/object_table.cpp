#include "object_store/object_table.hpp"

#include <algorithm>
#include <utility>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

TableSize measure_page(const ObjectPage& page) {
  return {.object_count = page.get_object_count(),
          .state_bytes = page.get_state_bytes(),
          .memory_bytes = page.get_memory_bytes()};
}

}  // namespace

ObjectTable::ObjectTable(HashRange range)
    : range_(range),
      pages_{{.page = std::make_shared<ObjectPage>(), .prefix_length = range.depth}},
      prefix_length_(range.depth),
      size_(measure_page(*pages_.front().page)) {}

std::pair<const ObjectPage&, HashRange> ObjectTable::get_page(std::uint64_t id_high) const {
  const PageEntry& entry = get_entry(id_high);
  return {*entry.page,
          {.first = id_high & ~(UINT64_MAX >> entry.prefix_length), .depth = entry.prefix_length}};
}

template <typename Function>
void ObjectTable::modify_page(std::uint64_t id_high, const Function& modify) {
  PageEntry& entry = pages_[directory_[get_directory_index(id_high)]];
  const TableSize previous_size = measure_page(*entry.page);
  // The argument of `modify` may point into the shared page, which another thread may release.
  std::shared_ptr<const ObjectPage> shared_page;
  if (std::exchange(entry.generation, generation_) != generation_) {
    const bool is_shared = entry.page.use_count() > 1;
    // Unlike use_count(), a change of the count synchronizes with the thread that has read the page last.
    shared_page = entry.page;
    if (is_shared) {
      entry.page = std::make_shared<ObjectPage>(*shared_page);
    }
  }
  modify(*entry.page);
  size_.replace_part(previous_size, measure_page(*entry.page));
}

void ObjectTable::store_object(const StoredObject& object) {
  modify_page(object.id_high, [&](ObjectPage& page) { page.store_object(object); });
  // Ids are hashes, but a client can send any. The limit keeps the directory proportional to the table.
  if (const PageEntry& entry = get_entry(object.id_high);
      entry.page->get_object_count() >= ObjectPage::full_object_count &&
      (entry.prefix_length < prefix_length_ || directory_.size() < 1024 * (pages_.size() + 64))) {
    split_page(object.id_high);
  }
}

void ObjectTable::erase_object(const ObjectAddress& address) {
  modify_page(address.id_high, [&](ObjectPage& page) { page.erase_object(address.id_high, address.id_low); });
}

void ObjectTable::assign_range(HashRange range, std::size_t page_index) {
  for (; prefix_length_ < range.depth; ++prefix_length_) {
    directory_.resize(2 * directory_.size());
    for (std::size_t index = directory_.size(); index-- > 0;) {
      directory_[index] = directory_[index / 2];
    }
  }
  std::fill_n(&directory_[get_directory_index(range.first)], std::size_t{1} << (prefix_length_ - range.depth),
              page_index);
}

void ObjectTable::restore_page(HashRange range, ObjectPage page) {
  check_invariant(range.depth >= range_.depth && range_.contains(range.first),
                  "a page lies in its table's range");
  if (range.first == range_.first) {
    pages_.clear();
    size_ = {};
  }
  assign_range(range, pages_.size());
  size_.replace_part({}, measure_page(page));
  pages_.push_back({.page = std::make_shared<ObjectPage>(std::move(page)),
                    .prefix_length = range.depth,
                    .generation = generation_});
}

/// Splits the page of `id_high` by the next bit of the ids.
void ObjectTable::split_page(std::uint64_t id_high) {
  const std::uint32_t prefix_length = ++pages_[directory_[get_directory_index(id_high)]].prefix_length;
  auto upper_page = std::make_shared<ObjectPage>();
  modify_page(id_high, [&](ObjectPage& page) {
    *upper_page = page.split_page(std::uint64_t{1} << (64 - prefix_length));
  });
  const std::uint64_t bit = std::uint64_t{1} << (64 - prefix_length);
  assign_range({.first = (id_high | bit) & ~(bit - 1), .depth = prefix_length}, pages_.size());
  size_.replace_part({}, measure_page(*upper_page));
  pages_.push_back(
      {.page = std::move(upper_page), .prefix_length = prefix_length, .generation = generation_});
}

std::vector<ObjectTable::PagePointer> ObjectTable::share_pages() {
  ++generation_;
  std::vector<PagePointer> pages(pages_.size());
  std::ranges::transform(pages_, pages.begin(), &PageEntry::page);
  return pages;
}

ObjectTable ObjectTable::clone_table() {
  ++generation_;
  return *this;
}

void ObjectTable::narrow_range(HashRange range) {
  while (get_entry(range.first).prefix_length < range.depth) {
    split_page(range.first);
  }
  const auto first = directory_.begin() + static_cast<std::ptrdiff_t>(get_directory_index(range.first));
  std::vector<std::uint32_t> directory(first, first + (std::ptrdiff_t{1} << (prefix_length_ - range.depth)));
  std::vector<PageEntry> pages;
  size_ = {};
  for (std::uint32_t& page_index : directory) {
    // The indices of a page are adjacent, and the first of them takes it.
    if (PageEntry& entry = pages_[page_index]; entry.page) {
      size_.replace_part({}, measure_page(*entry.page));
      pages.push_back(std::move(entry));
    }
    page_index = static_cast<std::uint32_t>(pages.size() - 1);
  }
  range_ = range;
  pages_ = std::move(pages);
  directory_ = std::move(directory);
}

}  // namespace lifeline::detail
