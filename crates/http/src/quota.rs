//! Limits that apply to each client and to all clients together.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::StatusCode;

use crate::error::ApiError;

const CONNECTION_COUNT_MAX: usize = 16_384;
const SESSION_COUNT_MAX: usize = 1 << 17;

/// Returns the limit on the node's sessions with gateways and replicas.
pub(crate) fn compute_session_limit(open_file_limit: usize) -> usize {
    SESSION_COUNT_MAX.min(open_file_limit / 4)
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Resource {
    Connections,
    Requests,
    Subscriptions,
    MemoryBytes,
    /// A subscription holds one session per shard for as long as it lasts.
    SubscriptionSessions,
}

impl Resource {
    fn get_unit(self) -> &'static str {
        match self {
            Resource::Connections => "connections",
            Resource::Requests => "concurrent requests",
            Resource::Subscriptions => "subscriptions",
            Resource::MemoryBytes => "bytes of memory for requests",
            Resource::SubscriptionSessions => "replica sessions for subscriptions",
        }
    }
}

/// The use of each [`Resource`] by one client, or by the node.
pub(crate) struct Quota {
    used: [AtomicUsize; 5],
    limits: [usize; 5],
    /// The quota that a client's use also counts against.
    node: Option<Arc<Quota>>,
}

impl Quota {
    /// Connections get an eighth of `open_file_limit`: the other roles may use three quarters.
    /// Subscriptions get half of the sessions, so that they never keep a submission or a read waiting.
    pub fn for_node(open_file_limit: usize) -> Arc<Quota> {
        let connection_count = CONNECTION_COUNT_MAX.min(open_file_limit / 8);
        let session_count = compute_session_limit(open_file_limit) / 2;
        let limits = [connection_count, 8192, 1024, 1 << 30, session_count];
        Arc::new(Quota { used: Default::default(), limits, node: None })
    }

    pub fn for_client(node: Arc<Quota>) -> Arc<Quota> {
        let limits = [512, 256, 8, 128 << 20, usize::MAX];
        Arc::new(Quota { used: Default::default(), limits, node: Some(node) })
    }

    pub fn get_used(&self, resource: Resource) -> u64 {
        self.used[resource as usize].load(Relaxed) as u64
    }

    pub fn acquire_permit(
        self: &Arc<Self>,
        resource: Resource,
        amount: usize,
    ) -> Result<Permit, ApiError> {
        self.add_use(resource, amount)?;
        Ok(Permit { quota: self.clone(), resource, amount })
    }

    fn add_use(&self, resource: Resource, amount: usize) -> Result<(), ApiError> {
        let (used, limit) = (&self.used[resource as usize], self.limits[resource as usize]);
        let add_amount = |used: usize| used.checked_add(amount).filter(|&sum| sum <= limit);
        if used.try_update(Relaxed, Relaxed, add_amount).is_err() {
            let (code, holder) = match self.node {
                Some(_) => (StatusCode::TOO_MANY_REQUESTS, "client"),
                None => (StatusCode::SERVICE_UNAVAILABLE, "node"),
            };
            let unit = resource.get_unit();
            return Err(ApiError::new(
                code,
                format!("this {holder} is at its limit of {limit} {unit}"),
            ));
        }
        let Some(node) = &self.node else { return Ok(()) };
        node.add_use(resource, amount).inspect_err(|_| _ = used.fetch_sub(amount, Relaxed))
    }
}

/// Counts against its quota until it is dropped.
pub(crate) struct Permit {
    quota: Arc<Quota>,
    resource: Resource,
    amount: usize,
}

impl Permit {
    pub fn add_amount(&mut self, amount: usize) -> Result<(), ApiError> {
        self.quota.add_use(self.resource, amount)?;
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        for quota in [&self.quota].into_iter().chain(&self.quota.node) {
            quota.used[self.resource as usize].fetch_sub(self.amount, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::response::IntoResponse;

    use super::*;

    #[test]
    fn refuses_at_either_limit_and_releases_everything() {
        let node = Quota::for_node(1024);
        let clients: Vec<_> = (0..9).map(|_| Quota::for_client(node.clone())).collect();
        let reserve_memory = |index: usize, bytes| {
            let permit = clients[index].acquire_permit(Resource::MemoryBytes, bytes);
            permit.map_err(|error| error.into_response().status().as_u16())
        };
        let mut permits = vec![reserve_memory(0, 64 << 20).unwrap()];
        permits[0].add_amount(64 << 20).unwrap();
        assert!(permits[0].add_amount(1).is_err());
        assert_eq!(reserve_memory(0, 1).err(), Some(429));
        permits.extend((1..8).map(|index| reserve_memory(index, 128 << 20).unwrap()));
        assert_eq!(reserve_memory(8, 1).err(), Some(503));
        drop(permits);
        for quota in clients.iter().chain([&node]) {
            assert_eq!(quota.get_used(Resource::MemoryBytes), 0);
        }
    }
}
