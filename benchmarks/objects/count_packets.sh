#!/bin/sh
# Runs a command in a new network namespace with an MTU of 1,500, and prints its TCP segment counts. Needs root.
exec unshare --net sh -c '
  ip link set lo up mtu 1500 gso_max_segs 1
  "$@" >/dev/null || exit
  nstat --ignore --noupdate --zeros TcpOutSegs TcpExtTCPOrigDataSent TcpExtDelayedACKs IpExtOutOctets
' sh "$@"
