// The search code of library_search.cpp. Each build has its own LEAF_VALUE.
extern "C" int get_leaf_value() {
  return LEAF_VALUE;
}
