lifeline_add_layer(membership
  SOURCES congestion_window.cpp flow_control.cpp message_relay.cpp packet_budget.cpp
          consensus.cpp coordinator.cpp eviction_policy.cpp failure_detector.cpp invocation.cpp
          join_relay.cpp joiner.cpp membership.cpp messenger.cpp notice_tracker.cpp quorum_tracker.cpp
          pool_requester.cpp recovery_timer.cpp reporter.cpp
          round_trip_tracker.cpp speed_meter.cpp straggler_detector.cpp suspect_prober.cpp view.cpp view_log.cpp
          capacity_test.cpp
  DEPENDS lifeline_wire)
