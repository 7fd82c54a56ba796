#include "objects/page_cache.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {

PageLookup PageCache::Reader::find_entry(std::uint64_t session, const ObjectKey& key, TypeId type,
                                         Bytes& entry) {
  if (!epoch_) [[unlikely]] {
    if (cache_->tables_.pointer == nullptr) {
      return PageLookup::missing;
    }
    epoch_ = cache_->reclaimer_.add_reader();
    recent_tags_.resize(recent_tag_count);
  }
  const EpochReclaimer::ReadScope scope(cache_->reclaimer_, *epoch_);
  Table* const table = cache_->find_table({key.group, type});
  const TablePage* const page = table != nullptr ? find_page(*table, key.address) : nullptr;
  const std::optional<BytesView> value = page != nullptr ? page->find_entry(key.address) : std::nullopt;
  // A page of a later session may follow a `destroy`, and that session began before its insertion.
  if (!value || session != cache_->session_) {
    return PageLookup::missing;
  }
  // Relaxed: it only orders evictions. A store in each lookup would contend for the cache line.
  if (table->last_session.load(std::memory_order_relaxed) != session) {
    table->last_session.store(session, std::memory_order_relaxed);
  }
  entry = *value;
  const auto tag = static_cast<std::uint16_t>(key.address.id_low >> 16U);
  const bool is_repeated =
      std::exchange(recent_tags_[(key.address.id_high >> 1U) % recent_tag_count], tag) == tag;
  return is_repeated ? PageLookup::repeated : PageLookup::found;
}

PageCache::Directory PageCache::Directory::copy_with_depth(std::uint32_t new_depth) const {
  Directory copy{.depth = new_depth, .slots = std::vector<Published<TablePage>>(std::size_t{1} << new_depth)};
  for (std::size_t index = 0; index < copy.slots.size(); ++index) {
    Published<TablePage>& slot = copy.slots[index];
    slot.owner = slots[index >> (new_depth - depth)].owner;
    slot.pointer = slot.owner.get();
  }
  return copy;
}

std::uint64_t PageCache::Directory::count_bytes(HashRange range) const {
  std::uint64_t byte_count = 0;
  for (std::size_t index = get_index(range.first); index <= get_index(range.get_last()); ++index) {
    const TablePage* const page = slots[index].owner.get();
    byte_count +=
        sizeof(slots[index]) + (page != nullptr ? page->bytes.size() >> (depth - page->range.depth) : 0);
  }
  return byte_count;
}

template <typename Value>
void PageCache::Published<Value>::replace_value(std::shared_ptr<const Value> value,
                                                EpochReclaimer& reclaimer) {
  pointer = value.get();
  if (std::shared_ptr<const Value> previous = std::exchange(owner, std::move(value))) {
    reclaimer.retire_value(std::move(previous));
  }
}

PageCache::Table* PageCache::find_table(TableId id) const {
  const TableMap* const tables = tables_.pointer;
  if (tables == nullptr) {
    return nullptr;
  }
  const auto entry = tables->find(id);
  return entry == tables->end() ? nullptr : entry->second.get();
}

const TablePage* PageCache::find_page(const Table& table, const ObjectAddress& address) {
  const Directory* const directory =
      table.roots[address.id_low % static_cast<std::uint32_t>(table.roots.size())].pointer;
  return directory != nullptr ? directory->slots[directory->get_index(address.id_high)].pointer.load()
                              : nullptr;
}

const TablePage* PageCache::find_page(const ObjectKey& key, TypeId type) const {
  const Table* const table = find_table({key.group, type});
  return table != nullptr ? find_page(*table, key.address) : nullptr;
}

void PageCache::insert_page(TableId table_id, std::uint32_t root_count, std::uint32_t root_index,
                            const TablePage& page) {
  if (find_table(table_id) == nullptr) {
    TableMap tables = tables_.owner ? *tables_.owner : TableMap();
    tables.emplace(table_id, std::make_shared<Table>()).first->second->roots =
        std::vector<Published<Directory>>(root_count);
    tables_.replace_value(std::make_shared<TableMap>(std::move(tables)), reclaimer_);
  }
  Table& table = *tables_.owner->at(table_id);
  Published<Directory>& root = table.roots.at(root_index);
  std::uint64_t added_bytes = 0;  // Modulo 2^64.
  if (!root.owner || root.owner->depth < page.range.depth) {
    added_bytes -= root.owner ? root.owner->count_bytes({}) : 0;
    root.replace_value(
        std::make_shared<Directory>(root.owner ? root.owner->copy_with_depth(page.range.depth)
                                               : Directory().copy_with_depth(page.range.depth)),
        reclaimer_);
    added_bytes += root.owner->count_bytes({});
  }
  const Directory& directory = *root.owner;
  added_bytes -= directory.count_bytes(page.range);
  const auto shared_page = std::make_shared<const TablePage>(page);
  for (std::size_t index = directory.get_index(page.range.first);
       index <= directory.get_index(page.range.get_last()); ++index) {
    directory.slots[index].replace_value(shared_page, reclaimer_);
  }
  added_bytes += directory.count_bytes(page.range);
  table.byte_count += added_bytes;
  byte_count_ += added_bytes;
  table.last_session = session_.load();
}

void PageCache::erase_tables(const std::function<bool(TableId)>& is_erased) {
  TableMap tables = tables_.owner ? *tables_.owner : TableMap();
  const std::size_t erased_count = std::erase_if(tables, [&](const auto& entry) {
    const bool erases_table = is_erased(entry.first);
    byte_count_ -= erases_table ? entry.second->byte_count : 0;
    return erases_table;
  });
  if (erased_count > 0) {
    tables_.replace_value(std::make_shared<TableMap>(std::move(tables)), reclaimer_);
  }
}

bool PageCache::reserve_page(TableId table, std::uint64_t max_bytes) {
  while (tables_.owner && !tables_.owner->empty()) {
    const TableMap& tables = *tables_.owner;
    if (byte_count_ + TablePage::target_size <= max_bytes &&
        (tables.size() < max_table_count || tables.contains(table))) {
      return true;
    }
    const auto oldest = std::ranges::min_element(
        tables, {}, [](const auto& entry) { return entry.second->last_session.load(); });
    if (oldest->second->last_session == session_) {
      return false;
    }
    erase_tables([id = oldest->first](TableId other) { return other == id; });
  }
  return TablePage::target_size <= max_bytes;
}

}  // namespace lifeline::detail
