lifeline_add_layer(
  transport
  SOURCES address.cpp bulk_threads.cpp connection.cpp connection_io.cpp context.cpp frame.cpp host_resolver.cpp listener.cpp
          peer.cpp prober.cpp record_cipher.cpp record_reader.cpp record_writer.cpp send_queue.cpp sentinels.cpp socket.cpp tls.cpp transport.cpp
  DEPENDS lifeline_wire external_asio external_openssl)
