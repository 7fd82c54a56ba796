#include "object_store/type_registry.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/core/demangle.hpp>
#include <map>
#include <set>
#include <stdexcept>
#include <unordered_map>

#include "lifeline/objects/register.hpp"
#include "wire/types.hpp"
#include "wire/user_code.hpp"
#include "wire/user_code_lock.hpp"

namespace lifeline::detail {
namespace {

/// Returns the name of T, given the `info` from get_type_info<T>().
std::string get_type_name(const std::type_info& info) {
  const std::string list_name = boost::core::demangle(info.name());
  const std::size_t begin = list_name.find('<') + 1;
  std::string name =
      list_name.substr(begin, list_name.find_last_not_of(' ', list_name.size() - 2) + 1 - begin);
  for (const char* inline_namespace : {"__cxx11::", "__1::", "[abi:cxx11]"}) {
    boost::replace_all(name, inline_namespace, "");
  }
  return name;
}

/// std::int64_t is `long` or `long long`, depending on the platform.
std::string unify_integer_names(std::string name) {
  boost::replace_all(name, "long long", "long");
  return name;
}

/// Returns the part of a type's `name` that every compiler and every program that declares the type agree on.
std::string get_stable_name(std::string name, bool has_own_name) {
  // Each compiler numbers lambdas and unnamed classes in its own way.
  constexpr std::array unnamed_type_markers{"{lambda", "{unnamed", "$_", "._anon"};
  if (std::ranges::any_of(unnamed_type_markers,
                          [&](const char* marker) { return name.find(marker) != std::string::npos; })) {
    return {};
  }
  name = unify_integer_names(name.erase(0, has_own_name ? name.find('<') : 0));
  boost::replace_all(name, "(anonymous namespace)::", "");
  std::erase(name, ' ');
  return name;
}

/// Types with equal names differ if they are local to their translation units.
bool is_same_cpp_type(const std::type_info& left, const std::type_info& right) {
  if (left == right) {
    return true;
  }
  const std::string left_name = get_type_name(left);
  const std::string right_name = get_type_name(right);
  return left_name != right_name && unify_integer_names(left_name) == unify_integer_names(right_name);
}

/// Changes only during static initialization.
struct Registry {
  std::map<TypeId, ObjectType> types;
  std::multimap<TypeId, TypeId> types_by_layout;
  std::unordered_map<std::uint64_t, RegisteredOperation> operations;  ///< By type and opcode.
  std::map<std::pair<TypeId, Opcode>, TypeId> version_1_operations;   ///< The first type, by layout id.
  std::map<TypeId, std::string> ambiguous_layouts;                    ///< With the cause.
  std::set<TypeId> task_updated_layouts;
  std::string conflict;
};

/// The instance is never destroyed, since detached threads use it.
Registry& get_registry() {
  // Every job serves the integers of `lifeline client`.
  using Value = std::int64_t;
  require_operations<
      Register<Value>, Value, DescribeOperation<Value>, ArithmeticOperation<Value, Opcode::fetch_add>,
      ArithmeticOperation<Value, Opcode::update_min>, ArithmeticOperation<Value, Opcode::update_max>>();
  static auto* const registry = new Registry();
  return *registry;
}

std::string format_names(const std::type_info& first, const std::type_info& second) {
  return fmt::format("`{}` and `{}`", get_type_name(first), get_type_name(second));
}

}  // namespace

ObjectType make_object_type(const std::type_info& info, LayoutId layout, bool has_own_name) noexcept {
  // is_same_type() compares the upper halves. Bit 2 keeps an id apart from the reserved values 0 and 1.
  const auto name_hash =
      static_cast<std::uint32_t>(hash_name(get_stable_name(get_type_name(info), has_own_name)));
  const TypeId id = ((layout ^ name_hash) & ~layout_id_flag) | 4U;
  return {.info = &info, .layout_id = layout, .id = id};
}

bool register_type(const ObjectType& type) noexcept {
  Registry& registry = get_registry();
  const auto [entry, is_new] = registry.types.emplace(type.id, type);
  if (is_new) {
    registry.types_by_layout.emplace(type.layout_id, type.id);
  } else if (!is_same_cpp_type(*entry->second.info, *type.info)) {
    registry.conflict = fmt::format(
        "the object types {} have the same id; give them different C++ names or different members `name`, "
        "and replace a lambda among their template arguments by a named struct",
        format_names(*entry->second.info, *type.info));
  }
  return true;
}

bool register_operation(const ObjectType& type, Opcode opcode, const std::type_info& operation,
                        OperationFunction function) noexcept {
  register_type(type);
  Registry& registry = get_registry();
  const auto entry =
      registry.operations
          .try_emplace(mix_hash(type.id, to_number(opcode)), type.id, opcode, operation, function)
          .first;
  if (opcode >= Opcode::first_user_opcode && !is_same_cpp_type(entry->second.get_type_info(), operation)) {
    registry.conflict = fmt::format("the operations {} have the same id; give them different members `name`",
                                    format_names(entry->second.get_type_info(), operation));
  }
  // These operations took no part in the state of version 1.
  if (opcode != Opcode::describe && opcode != Opcode::encode_key) {
    for (const TypeId layout : {type.layout_id.value, type.layout_id.strict_value}) {
      const TypeId first_type =
          registry.version_1_operations.try_emplace({layout, opcode}, type.id).first->second;
      if (first_type != type.id) {
        registry.ambiguous_layouts[layout] =
            fmt::format("gave one id to the object types {}",
                        format_names(*registry.types.at(first_type).info, *type.info));
      }
    }
  }
  return true;
}

bool register_type_use(const ObjectType& type, TypeUse use) noexcept {
  Registry& registry = get_registry();
  for (const TypeId layout : {type.layout_id.value, type.layout_id.strict_value}) {
    if (use == TypeUse::task_update) {
      registry.task_updated_layouts.insert(layout);
    } else {
      registry.ambiguous_layouts[layout] = fmt::format(
          "could take equal keys or owners of `{}` for different ones", get_type_name(*type.info));
    }
  }
  return true;
}

TypeId resolve_layout_id(TypeId type) {
  if ((type & layout_id_flag) == 0) {
    return type;
  }
  const auto entry = get_registry().types_by_layout.find(type);
  return entry == get_registry().types_by_layout.end() ? type : entry->second;
}

bool is_shared_layout(TypeId layout) {
  return get_registry().types_by_layout.count(layout) > 1;
}

bool RegisteredOperation::run_function(const BytesView* state, BytesView argument, Bytes& new_state,
                                       Bytes& result) const {
  if (opcode_ < Opcode::first_user_opcode && is_number_type(type_)) {
    return function_(state, argument, new_state, result);
  }
  const UserCodeScope scope;
  const UserCodeLock lock;
  return function_(state, argument, new_state, result);
}

const RegisteredOperation* find_operation(TypeId type, Opcode opcode) {
  const auto entry = get_registry().operations.find(mix_hash(resolve_layout_id(type), to_number(opcode)));
  return entry == get_registry().operations.end() ? nullptr : &entry->second;
}

void check_registered_types() {
  if (!get_registry().conflict.empty()) {
    throw std::runtime_error(get_registry().conflict);
  }
}

bool can_be_provisional(TypeId type) {
  return find_operation(type, Opcode::get_provisional_bound) != nullptr ||
         get_registry().task_updated_layouts.contains(type);
}

void upgrade_version_1_types(Bytes& record) {
  if (changed_encoding_name != nullptr) {
    const std::string_view name = changed_encoding_name;
    throw std::runtime_error(
        fmt::format("ambiguous_snapshot: the snapshot has format version 1, which encoded a class as a list "
                    "of its elements {}. "
                    "It is kept; finish the job with the build that has suspended it",
                    name.substr(name.find('['))));
  }
  // Objects and deferred updates contain their ids verbatim, and a chance match of 64 bits is negligible.
  for (const auto& [layout, cause] : get_registry().ambiguous_layouts) {
    if (record.find(encode(layout)) != BytesView::npos) {
      throw std::runtime_error(
          fmt::format("ambiguous_snapshot: the snapshot has format version 1, which {}, so its objects may "
                      "be wrong. It is kept; start the job again in a new job directory",
                      cause));
    }
  }
  for (const auto& [id, type] : get_registry().types) {
    if (const auto [layout, strict_layout] = type.layout_id; layout != strict_layout) {
      boost::replace_all(record, encode(strict_layout), encode(layout));
    }
  }
}

}  // namespace lifeline::detail
