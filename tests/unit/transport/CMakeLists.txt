lifeline_add_test(
  transport_test
  SOURCES address_test.cpp admission_test.cpp delivery_test.cpp failure_test.cpp frame_test.cpp job_id_test.cpp
          loopback.cpp tls_test.cpp
  DEPENDS lifeline_transport)
