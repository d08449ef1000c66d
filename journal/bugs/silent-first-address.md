# A host name whose first address drops packets could not be dialed

**Found by** a model reading the code.

**Cause.** The addresses were tried one after the other, and a silent one used the whole timeout of every dial.

**Fix.** The next address is tried as well after 150 ms, as in RFC 8305.

**Test.** `an_address_that_drops_packets_does_not_block_the_next_one`.

**Cost.** A host that is over 150 ms away may get a second connection, which is closed at once.
