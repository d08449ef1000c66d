# One flipped bit made a rolling replacement lose a whole segment

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"`, one of two statement replicas had a damaged block. Both disks were replaced in turn, each while all nodes were ready, and the segment's other blocks were lost too.
- **Cause.** A donor omitted a damaged segment, although it still served that segment's intact blocks.
- **Fix.** Once a peer has no intact segment for a gap, the replica copies its damaged ones. They stay marked as damaged, so the search for an intact copy continues. The damaged file of an open
  segment is written again from memory; an idle replica used to keep it, and its peer stayed not ready.
- **Tests.** `intact_blocks_of_a_peers_damaged_segment_are_copied_and_later_replaced` and `damaged_file_of_an_idle_peers_open_segment_is_written_again`.
- **Limit.** A damaged copy never replaces a file of the same name, and two damaged copies are not merged. Nothing scrubs statements, so the damaged block itself is lost if the intact copy is deleted first.
