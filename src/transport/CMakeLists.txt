lifeline_add_layer(
  transport
  SOURCES address.cpp connection.cpp connection_io.cpp context.cpp frame.cpp host_resolver.cpp listener.cpp
          peer.cpp prober.cpp send_queue.cpp sentinels.cpp socket.cpp tls.cpp transport.cpp
  DEPENDS lifeline_wire external_asio external_openssl)
