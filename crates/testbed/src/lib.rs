pub mod link_emulator;
