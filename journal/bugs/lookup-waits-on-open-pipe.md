# `lookup` did not answer a plain ID on an open pipe

- **Found by** a model testing the clients.
- **How it showed:** a program that wrote one ID and waited got no answer until it had written 32 lines or closed the pipe.
- **Cause:** the first 31 lines could be titles above a CSV header. The decoder also waited for 3 bytes, which an ID of one character and its line feed do not fill.
- **Fix:** after 200 ms without input, the lines so far are IDs, and the search for a header then continues. A first line of 2 bytes gets CRLF.
- **Tests:** `lookup_answers_each_id_while_its_pipe_is_open` and `a_header_after_a_pause_still_sets_the_format`.
- **Cost:** each of the first 32 answers can take 200 ms longer. A title before a pause is looked up, so the exit code is 1.
- **Regression:** a model testing this fix found that a pause after the 32nd ID made all later lines JSON. The last searched line now ends the search. Test: `a_pause_after_every_id_keeps_the_list_format`.
