// The public interface with the search skeletons. docs/skeletons.md is the reference.
#pragma once

#include "lifeline/lifeline.hpp"
#include "lifeline/skeletons/branch_and_bound.hpp"
#include "lifeline/skeletons/decision.hpp"
#include "lifeline/skeletons/enumeration.hpp"
#include "lifeline/skeletons/fold.hpp"
