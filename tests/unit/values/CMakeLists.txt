lifeline_add_test(values_test SOURCES constant_collection_test.cpp values_test.cpp
  DEPENDS lifeline::lifeline lifeline_object_access lifeline_values)
