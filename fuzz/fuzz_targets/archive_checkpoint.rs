#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanecast_fuzz_checks::find_target("archive_checkpoint").run_check(input);
});
