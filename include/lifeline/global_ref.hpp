// GlobalRef<T>: a trivially copyable reference to a replicated object, which stays valid when the object's
// home leaves or crashes. docs/global-references.md is the reference.
//
//   lifeline::GlobalRef<lifeline::MinimumRecord<int, Tour>> best{"incumbent"};
//   if (lower_bound < best.get_cached_bound(context)) { ... best.propose(context, length, tour); }
//
// Every operation takes the caller first: a task's context, a SetupContext, or a Client (client.hpp).
#pragma once

#include "lifeline/objects/accumulator.hpp"
#include "lifeline/objects/constant.hpp"
#include "lifeline/objects/record.hpp"
#include "lifeline/objects/reference.hpp"
#include "lifeline/objects/register.hpp"
#include "lifeline/objects/table.hpp"
