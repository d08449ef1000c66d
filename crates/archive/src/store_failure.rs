//! Finds the failures of S3 that a repetition cannot cure. `object_store` reports them as `Generic`, like
//! those of the network.

use std::error::Error;
use std::io;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

/// Returns the probable cause of `error`, if it is permanent.
pub(crate) fn find_permanent_cause(error: &object_store::Error) -> Option<String> {
    let request_error = find_source::<RetryError>(error)?;
    if let Some(http_error) = find_source::<HttpError>(error) {
        let is_tls_failure = http_error.kind() == HttpErrorKind::Connect
            && iter_sources(error).filter_map(|source| source.downcast_ref()).any(is_invalid_data);
        let advice = match http_error.kind() {
            HttpErrorKind::InvalidRequest => {
                "check the endpoint, which requires AWS_ALLOW_HTTP=true if it starts with http://"
            }
            _ if is_tls_failure => "TLS has failed; check the endpoint and its certificate",
            _ => return None,
        };
        return Some(format!("{}; {advice}", iter_sources(error).last()?));
    }
    let is_timeout = request_error.body().is_some_and(|body| body.contains(">RequestTimeout<"));
    // The only response without a status is a redirect without a location.
    let advice = match request_error.status().map(|status| status.as_u16()) {
        None | Some(300..400) => "check that AWS_REGION is the bucket's region",
        Some(400) if !is_timeout => "check AWS_REGION, and that the credentials have not expired",
        Some(405..=407 | 410..=428 | 431 | 501) => "check that the endpoint is an S3 service",
        Some(_) => return None,
    };
    Some(advice.to_owned())
}

fn is_invalid_data(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

fn find_source<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    iter_sources(error).find_map(|source| source.downcast_ref())
}

fn iter_sources<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    // The `source` of an `io::Error` skips the error that it wraps.
    std::iter::successors(Some(error), |&error| match error.downcast_ref::<io::Error>() {
        Some(error) => error.get_ref().map(|inner| inner as _),
        None => error.source(),
    })
}
