// The operations behind the classes of `objects.py`. Each takes a context or a Client, and the object's name.
#include <pybind11/stl.h>
#include <unistd.h>

#include <csignal>

#include "client/wait_check.hpp"
#include "lifeline/cache.hpp"
#include "lifeline/client.hpp"
#include "python_context.hpp"

namespace lifeline::python {
namespace {

/// The encoding of a PythonValue. Replicas need no interpreter for it.
using StoredValue = std::string;
using IntegerRegister = GlobalRef<Register<std::int64_t>>;
using ResultAccumulator = GlobalRef<Accumulator<PartialResult>>;
using ValueTable = GlobalRef<Table<std::string, StoredValue>>;
using ValueConstant = GlobalRef<Constant<StoredValue>>;

/// Precedes the owner of a claim, which is stored as a key. A PythonValue begins with a bool.
constexpr char owner_marker = 2;

StoredValue store_value(const py::object& object) {
  return encode_stored_value(object);
}

py::object load_value(const StoredValue& value) {
  return value.starts_with(owner_marker)
             ? convert_to_object(detail::decode<Value>(detail::BytesView(value).substr(1)))
             : detail::decode<PythonValue>(value).get_object();
}

py::object load_value(const std::optional<StoredValue>& value) {
  return value ? load_value(*value) : py::none();
}

std::vector<std::string> encode_keys(const py::iterable& keys) {
  std::vector<std::string> encodings;
  for (const py::handle key : keys) {
    encodings.push_back(encode_key(key));
  }
  return encodings;
}

/// Makes a rollback end the running task or set-up code, whichever exceptions that catches.
auto call_in_worker(const auto& operation, auto& context) try {
  return operation(context);
} catch (const ObjectError& error) {
  if (error.get_name() == "cancelled") {
    set_task_error(std::current_exception());
  }
  throw;
}

auto call_as_task(const auto& operation) {
  return call_in_worker(operation, get_task_context());
}

auto call_as_set_up(const auto& operation) {
  if (active_context.set_up == nullptr) {
    throw py::type_error("only set-up code can create constants and destroy objects, between rounds");
  }
  return call_in_worker(operation, *active_context.set_up);
}

/// For set-up code or a client. `operation` must not use Python.
auto call_once(py::handle caller, const auto& operation) {
  if (!caller.is(context_object)) {
    auto& client = caller.cast<Client&>();
    const py::gil_scoped_release release;
    return operation(client);
  }
  if (active_context.task != nullptr) {
    throw py::type_error(
        "a task may run twice after a crash, so it cannot use write, fetch_add or compare_exchange");
  }
  return call_as_set_up(operation);
}

auto call_as_any(py::handle caller, const auto& operation) {
  return caller.is(context_object) && active_context.set_up == nullptr ? call_as_task(operation)
                                                                       : call_once(caller, operation);
}

template <typename Reference>
void define_common_operations(py::module_& module, const auto& convert_state) {
  module.def("read", [convert_state](py::handle caller, std::string_view name, bool is_uncommitted) {
    return convert_state(call_as_any(caller, [&](auto& context) {
      return is_uncommitted ? Reference(name).read_uncommitted(context) : Reference(name).read(context);
    }));
  });
  module.def("destroy", [](std::string_view name) {
    call_as_set_up([&](auto& context) { Reference(name).destroy(context); });
  });
}

/// pybind11 would truncate a number that is no integer.
std::int64_t convert_register_value(py::handle object) {
  return convert_to_number<std::int64_t>(object, "the value of a register");
}

/// Defines `function_name(caller, name, value)`, which returns the previous value except to a task.
void define_extremum_update(py::module_& module, const char* function_name, const auto& update) {
  module.def(function_name, [update](py::handle caller, std::string_view name, py::handle value_object) {
    const std::int64_t value = convert_register_value(value_object);
    return call_as_any(caller, [&]<typename Context>(Context& context) -> std::optional<std::int64_t> {
      [[maybe_unused]] const auto previous = update(IntegerRegister(name), context, value);
      if constexpr (detail::is_task_context<Context>) {
        return std::nullopt;
      } else {
        return previous;
      }
    });
  });
}

void define_register(py::module_ module) {
  using Reference = IntegerRegister;
  define_common_operations<Reference>(module, [](std::int64_t value) { return value; });
  module.def("create", [](py::handle caller, std::string_view name, py::handle value_object) {
    const std::int64_t value = convert_register_value(value_object);
    call_as_any(caller, [&](auto& context) { Reference(name).create(context, value); });
  });
  module.def("write", [](py::handle caller, std::string_view name, py::handle value_object) {
    const std::int64_t value = convert_register_value(value_object);
    call_once(caller, [&](auto& context) { Reference(name).write(context, value); });
  });
  module.def("fetch_add", [](py::handle caller, std::string_view name, py::handle addend_object) {
    const std::int64_t addend = convert_register_value(addend_object);
    return call_once(caller, [&](auto& context) { return Reference(name).fetch_add(context, addend); });
  });
  module.def("compare_exchange", [](py::handle caller, std::string_view name, py::handle expected_object,
                                    py::handle desired_object) {
    const std::int64_t expected = convert_register_value(expected_object);
    const std::int64_t desired = convert_register_value(desired_object);
    return call_once(
        caller, [&](auto& context) { return Reference(name).compare_exchange(context, expected, desired); });
  });
  define_extremum_update(module, "update_min", [](Reference reference, auto& context, std::int64_t value) {
    return reference.update_min(context, value);
  });
  define_extremum_update(module, "update_max", [](Reference reference, auto& context, std::int64_t value) {
    return reference.update_max(context, value);
  });
}

template <bool IsMaximum>
void define_record(py::module_ module) {
  using State = Record<double, Value, IsMaximum>;
  using Reference = GlobalRef<State>;
  static constexpr auto convert_record = [](const State& record) -> py::object {
    return record.value ? py::object(py::make_tuple(*record.value, convert_to_object(record.witness)))
                        : py::none();
  };
  define_common_operations<Reference>(module, convert_record);
  module.def("update", [](py::handle caller, std::string_view name, py::handle value_object,
                          py::handle witness_object, bool is_proposal) {
    const auto value = convert_to_number<double>(value_object, "the value of a record");
    const Value witness = convert_to_value(witness_object, Form::exact);
    call_as_any(caller, [&](auto& context) {
      is_proposal ? Reference(name).propose(context, value, witness)
                  : Reference(name).update(context, value, witness);
    });
  });
  module.def("get_cached_bound", [](std::string_view name) {
    return call_as_task([&](auto& context) { return Reference(name).get_cached_bound(context); });
  });
  module.def("get_cached_record", [](std::string_view name, bool is_provisional) {
    return convert_record(call_as_task([&](auto& context) {
      return is_provisional ? Reference(name).get_provisional_record(context)
                            : Reference(name).get_cached_record(context);
    }));
  });
}

void define_accumulator(py::module_ module) {
  define_common_operations<ResultAccumulator>(
      module, [](const PartialResult& result) { return convert_to_object(result.report()); });
  module.def("add", [](py::handle caller, std::string_view name, py::handle addend) {
    PartialResult result = convert_to_result(addend);
    try {
      call_as_any(caller, [&](auto& context) { ResultAccumulator(name).add(context, std::move(result)); });
    } catch (const std::invalid_argument&) {  // A task's deferred update may hold a part of `addend`.
      set_task_error(std::current_exception());
      throw;
    } catch (const std::overflow_error&) {
      set_task_error(std::current_exception());
      throw;
    }
  });
}

void define_table(py::module_ module) {
  module.def("find_all", [](py::handle caller, std::string_view name, const py::iterable& key_objects) {
    const std::vector<std::string> keys = encode_keys(key_objects);
    py::list values;
    for (const auto& value :
         call_as_any(caller, [&](auto& context) { return ValueTable(name).find_all(context, keys); })) {
      values.append(load_value(value));
    }
    return values;
  });
  module.def("get_or_insert", [](py::handle caller, std::string_view name, py::handle key_object,
                                 const py::object& value_object) {
    const std::string key = encode_key(key_object);
    const StoredValue value = store_value(value_object);
    return load_value(call_as_any(
        caller, [&](auto& context) { return ValueTable(name).get_or_insert(context, key, value); }));
  });
  module.def("claim_all", [](py::handle caller, std::string_view name, const py::iterable& key_objects,
                             py::handle owner_object) {
    const std::vector<std::string> keys = encode_keys(key_objects);
    const StoredValue owner = owner_marker + encode_key(owner_object);
    return call_as_any(caller,
                       [&](auto& context) { return ValueTable(name).claim_all(context, keys, owner); });
  });
  module.def("destroy", [](std::string_view name) {
    call_as_set_up([&](auto& context) { ValueTable(name).destroy(context); });
  });
}

/// Python holds a constant as the bytes of its reference, by which the runtime finds it in a round.
void define_constant(py::module_ module) {
  module.def("create", [](const py::object& object) {
    const StoredValue value = store_value(object);
    return py::bytes(
        detail::encode(call_as_set_up([&](auto& context) { return ValueConstant(context, value); })));
  });
  module.def("get_value", [](py::handle caller, std::string_view reference_bytes) {
    const auto reference = detail::decode<ValueConstant>(reference_bytes);
    if (active_context.task != nullptr) {
      return load_value(*call_as_task([&](auto& context) { return &reference.get_value(context); }));
    }
    return load_value(call_once(caller, [&](auto& context) { return reference.read(context); }));
  });
}

/// A number is stored as such, so that update_min can compare it.
using CachedValue = std::variant<double, StoredValue>;

template <typename CacheType>
void define_cache(py::module_ module) {
  module.def("find", [](std::string_view name, std::uint64_t max_bytes, py::handle key) -> py::object {
    const auto value = call_as_task(
        [&](auto& context) { return CacheType(name, max_bytes).find(context, encode_key(key)); });
    if (value && value->index() == 0) {
      return py::float_(std::get<double>(*value));
    }
    return value ? load_value(std::get<StoredValue>(*value)) : py::none();
  });
  module.def("insert",
             [](std::string_view name, std::uint64_t max_bytes, py::handle key, const py::object& value) {
               call_as_task([&](auto& context) {
                 CacheType(name, max_bytes).insert(context, encode_key(key), CachedValue(store_value(value)));
               });
             });
  module.def("update_min",
             [](std::string_view name, std::uint64_t max_bytes, py::handle key, py::handle value) {
               const CachedValue number = convert_to_number<double>(value, "the value of update_min");
               return call_as_task([&](auto& context) {
                 return CacheType(name, max_bytes).update_min(context, encode_key(key), number);
               });
             });
}

/// A handler of the user could use the waiting Client, so it runs after the operation.
bool has_keyboard_interrupt() {
  if (::gettid() != ::getpid()) {
    return false;
  }
  const py::gil_scoped_acquire lock;
  if (PyOS_InterruptOccurred() == 0) {
    return false;
  }
  const py::handle signals = PyImport_AddModule("_signal");  // An import would run the other handlers.
  const bool has_default_handler = signals.attr("getsignal")(SIGINT).is(signals.attr("default_int_handler"));
  PyErr_SetInterrupt();  // PyOS_InterruptOccurred() has cleared it.
  return has_default_handler;
}

std::unique_ptr<Client> make_client(const std::string& job_directory, double timeout_s, bool is_monitor) {
  detail::set_wait_check(has_keyboard_interrupt);
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(timeout_s));
  return std::make_unique<Client>(
      ClientOptions{.job_directory = job_directory, .timeout = timeout, .is_monitor = is_monitor});
}

void translate_object_error(std::exception_ptr exception) {  // NOLINT(performance-unnecessary-value-param)
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const ObjectError& error) {
    if (!methods.make_root && PyErr_CheckSignals() != 0) {  // Ctrl-C has ended the wait of a client.
      return;
    }
    static const py::handle type = import_attribute("lifeline._errors", "ObjectError");
    PyErr_SetObject(type.ptr(), py::make_tuple(error.get_name(), error.what()).ptr());
  }
}

}  // namespace

void define_objects(py::module_& module) {
  py::register_local_exception_translator(translate_object_error);
  py::class_<Client>(module, "Client").def(py::init(&make_client));
  define_register(module.def_submodule("register"));
  define_record<false>(module.def_submodule("minimum_record"));
  define_record<true>(module.def_submodule("maximum_record"));
  define_accumulator(module.def_submodule("accumulator"));
  define_table(module.def_submodule("table"));
  define_constant(module.def_submodule("constant"));
  define_cache<Cache<std::string, CachedValue>>(module.def_submodule("cache"));
  define_cache<MemoCache<std::string, CachedValue>>(module.def_submodule("memo_cache"));
}

}  // namespace lifeline::python
