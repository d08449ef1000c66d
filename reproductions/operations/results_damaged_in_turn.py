"""With `history = "discard"`, the same blocks of results are damaged on each replica in turn.

No client reads them, so only the scrub can repair a copy before the next is damaged. The control
damages nothing.
"""

from harness import run_scenario, wait_until
from statement_harness import (
    RESULT_BLOCK_BYTES,
    ViolationError,
    get_replica_directory,
    start_trimmed_cluster,
)

REPAIR_TIMEOUT_S = 20


def damage_blocks(content):
    """Exchange two valid blocks, repeat a third, zero a fourth, and cut the last one."""
    blocks = [
        content[offset:][:RESULT_BLOCK_BYTES]
        for offset in range(0, len(content), RESULT_BLOCK_BYTES)
    ]
    blocks[1], blocks[3] = blocks[3], blocks[1]
    blocks[5], blocks[7] = blocks[4], bytes(RESULT_BLOCK_BYTES)
    return b"".join(blocks)[: -RESULT_BLOCK_BYTES // 2]


def damage_results(cluster, is_control):
    load, names = start_trimmed_cluster(cluster, 3), list(cluster.list_nodes("replica"))
    for name, donor in zip(names, names[1:] + names[:1], strict=True):
        cluster.stop_node(name)
        path = get_replica_directory(cluster, name) / "results"
        content = path.read_bytes()
        path.write_bytes(content if is_control else damage_blocks(content))
        # The first start finds no peer, and is killed with the damage still in its file.
        peers = [peer for peer in names if peer != name]
        for peer in peers:
            cluster.stop_node(peer)
        cluster.start_node(name)
        wait_until(lambda name=name: cluster.fetch_endpoint(name, "/metrics")[0] == 200, 10)
        cluster.stop_node(name)
        cluster.start_node(name)
        cluster.start_node(donor)
        if not wait_until(lambda p=path, c=content: p.read_bytes().startswith(c), REPAIR_TIMEOUT_S):
            return True, f"{name} has not repaired its results"
        for peer in set(peers) - {donor}:
            cluster.start_node(peer)
        cluster.wait_until_ready()
    try:
        for name in names:
            load.check_replica(name)
    except ViolationError as error:
        return True, error
    return False, f"each replica has all {len(load.postings)} results"


run_scenario(damage_results)
