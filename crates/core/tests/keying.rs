//! What a disk's note of its keys says about its blocks.

use kedge_core::{branches::Mark, keying::Keying};

#[test]
fn a_note_gives_its_founding_only_to_marks_of_its_own_era() {
    let note = Keying {
        given_at: Mark {
            founding: Some(7),
            ..Mark::of_epoch(2, 10)
        },
        generation: 0,
        guards: Vec::new(),
        successions: Vec::new(),
    };
    let foundings = [1, 2, 3].map(|era| note.place(Mark::of_epoch(era, 20)).founding);
    assert_eq!(foundings, [None, Some(7), None]);
}
