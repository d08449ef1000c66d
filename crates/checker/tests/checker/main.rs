//! Plants defects in a clean history, and checks it in both file formats.

mod history;
mod input;
mod stream;
mod violations;
