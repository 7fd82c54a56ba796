lifeline_add_program(sleeping-search NO_INSTALL SOURCES sleeping_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(nfs-file-test NO_INSTALL SOURCES file_test.cpp DEPENDS lifeline_storage GTest::gtest_main)
