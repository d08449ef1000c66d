# Valid payments got the permanent status `unauthorized`

**Found by** a model testing the operator's procedures.

**How it showed.** An `http` node that its peers did not know yet, or had removed, answered every valid request with 403.

**Cause.** Every permanent failure of a dial counted as a rejection of the client: also a refusal of the `http` node that acts for it, and one gateway with a foreign certificate beside stopped ones.

**Fix.** A delegated dial passes on only the client's revocation or suspension; a peer answers a revoked `http` node with `Rejected`. A native client counts a node's mismatch only once most nodes of the role have one (`RejectionTracker`).

**Test.** `refusal_of_an_http_node_is_not_a_rejection_of_its_client` and `one_reused_address_beside_stopped_nodes_is_not_a_rejection`. `a_certificate_of_another_cluster_is_a_permanent_error` now starts both replicas: with one of two, its set-up was this bug.

**Cost.** A client with a foreign cluster file waits for its deadline while half of the nodes are down.

**Second attempt.** A model testing the fix found the same with one gateway's outdated `ca.pem`. A TLS alert now also needs most nodes; only a revocation
is final from one (`reproductions/clients/stale_trust_bundle_unauthorized.py`).

**Third case.** A model reading the code found that expired certificates of most gateways did so too. Such a node now counts as unreachable
(`expired_certificates_of_all_gateways_make_a_call_unavailable`). A client whose own clock is far off therefore waits for its deadline.
