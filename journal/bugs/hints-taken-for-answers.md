# A new kind of frame was taken for the answer

**Found by** an earlier model tester's script, which speaks the library's frames itself, within the hour of the change.

**How it showed.** The script's signature request got an empty page in place of its answer.

**Cause.** Two fixes made nodes send a frame ahead of an answer: the version that a "not found" rests on, and the members that may remember what this one has forgotten. The released libraries pass over both, so nodes sent them to every client.

**Fix.** A client says in its TLS hello that it reads such hints, and no other gets them. Its datagram session inherits that.

**Cost.** 14 bytes in the hello.

**Test.** The front's `leases::not_found_comes_with_its_version_and_only_under_a_lease_of_this_branch`.
