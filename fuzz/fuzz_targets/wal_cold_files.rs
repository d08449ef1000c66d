#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    lanecast_fuzz_checks::find_target("wal_cold_files").run_check(input);
});
