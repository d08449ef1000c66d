# Initial directories started a new order beside running gateways

Found by a model testing the core.

All lane nodes and replicas restarted with the directories that `init` wrote, while dedicated gateways kept running. They started a second generation,
and an acknowledged ID was ordered again at another position.

Discovery asked only lane nodes, aggregators and replicas, and counted a role and region as asked after one node had answered or failed. A process without a
directory could also derive a generation from the lane nodes' tokens, which they then adopted.

Now only a lane node with an unused or unrecorded directory derives a generation. Once it could, it first asks every other node of the cluster file, whatever its role.
The test is `initial_directories_start_no_lane_while_any_gateway_of_an_earlier_run_answers`, in which only the second gateway of one region survives.

The first start of a cluster costs each lane node one more handshake with every node, and up to 5 s if one of them is silent.

A model testing the fix left a replica of the earlier version running, whose answer no longer decodes. A node that rejects the hello, answers undecodably or is of a restore is now asked until it stops, and no generation starts meanwhile.
