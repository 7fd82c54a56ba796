# The library that search programs link.
add_library(lifeline_library INTERFACE)
add_library(lifeline::lifeline ALIAS lifeline_library)
target_link_libraries(lifeline_library INTERFACE lifeline_headers $<TARGET_NAME_IF_EXISTS:lifeline_runtime>
                                                 $<TARGET_NAME_IF_EXISTS:lifeline_workers>)
