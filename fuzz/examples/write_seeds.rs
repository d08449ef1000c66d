//! Writes the seed inputs of every target to `CORPUS_DIRECTORY/TARGET/`.

use std::path::PathBuf;
use std::{env, fs, io};

// Defines the callbacks that the instrumented code links against.
use libfuzzer_sys as _;

fn main() -> io::Result<()> {
    let corpus_directory = env::args_os().nth(1).expect("usage: write_seeds CORPUS_DIRECTORY");
    for target in lanecast_fuzz_checks::TARGETS {
        let directory = PathBuf::from(&corpus_directory).join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
