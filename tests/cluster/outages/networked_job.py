"""A controlled search with one network namespace for each node. The tools run on the bridge's host."""

from namespace_network import BRIDGE_HOST, list_links


class NetworkedJob:
    def __init__(self, cluster, search, namespaces):
        self.cluster = cluster
        self.search = search
        self.namespaces = namespaces
        self.hosts = {}
        cluster.listen_address = None
        cluster.command_prefix = namespaces.get_command_prefix(BRIDGE_HOST)

    def start_node(self, *arguments):
        """Start a node, with no network options, on the next host."""
        host = len(self.hosts) + 1
        self.cluster.command_prefix = self.namespaces.get_command_prefix(host)
        node = self.cluster.start_node(*self.search.get_arguments(), *arguments)
        self.cluster.command_prefix = self.namespaces.get_command_prefix(BRIDGE_HOST)
        self.hosts[node] = host
        return node

    def start_job(self, node_count, *arguments):
        nodes = [self.start_node(*arguments) for _ in range(node_count)]
        self.cluster.wait_for_progress(nodes)
        return nodes

    def drop_packets(self, sources, destinations, is_one_way=False):
        """Replace the current faults."""
        hosts = map(self.hosts.get, sources), map(self.hosts.get, destinations)
        self.namespaces.set_broken_links(list_links(*hosts, is_one_way))

    def split_nodes(self, *groups):
        """Replace the current faults by a partition into `groups`."""
        sides = [{self.hosts[node] for node in group} for group in groups]
        self.namespaces.set_broken_links(
            link for side in sides for link in list_links(side, set(self.hosts.values()) - side)
        )

    def repair_links(self):
        self.namespaces.set_broken_links([])
