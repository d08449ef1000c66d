//! The client side of a session.

use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_protocol::{ClusterConfig, Endpoint, Message, Request, Response, decode_message};

use crate::dialer::Dialer;
use crate::wire::{Connection, FrameQueue, raise_open_file_limit};
use crate::{ClientCredentials, ConnectError, ReadError, SetupError};

/// Opens sessions as one client.
#[derive(Clone)]
pub struct Connector(Arc<Dialer>);

impl Connector {
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
    ) -> Result<Connector, SetupError> {
        if credentials.cluster_id != config.cluster_id {
            return Err(SetupError::WrongCredentials(format!(
                "the certificate has cluster_id={}; expected {}",
                credentials.cluster_id, config.cluster_id
            )));
        }
        raise_open_file_limit();
        let tls_config = credentials.client_config.clone();
        Ok(Connector(Arc::new(Dialer::for_client(config, tls_config, credentials.get_identity()))))
    }

    /// Opens a session, with a timeout of about 5 s. It closes when both halves are dropped.
    pub async fn connect(
        &self,
        endpoint: Endpoint,
    ) -> Result<(MessageReader<Response>, MessageWriter<Request>), ConnectError> {
        let connection = Arc::new(Mutex::new(self.0.dial_endpoint(endpoint, None).await?));
        let reader = MessageReader { connection: connection.clone(), message_type: PhantomData };
        let queue = FrameQueue::default();
        Ok((reader, MessageWriter { connection, queue, message_type: PhantomData }))
    }
}

/// The receiving half of a session.
pub struct MessageReader<M> {
    connection: Arc<Mutex<Connection>>,
    message_type: PhantomData<fn() -> M>,
}

impl<M: Message> MessageReader<M> {
    /// Returns the next message, or `None` once the peer has closed the connection. Cancel-safe.
    pub async fn read_message(&mut self) -> Result<Option<M>, ReadError> {
        let frame =
            poll_fn(|context| lock_connection(&self.connection).poll_frame(context)).await?;
        Ok(frame.as_ref().map(decode_message).transpose()?)
    }
}

/// The sending half of a session. The caller bounds its queue with `get_queued_bytes`.
pub struct MessageWriter<M> {
    connection: Arc<Mutex<Connection>>,
    queue: FrameQueue,
    message_type: PhantomData<fn(M)>,
}

impl<M: Message> MessageWriter<M> {
    pub fn queue_message(&mut self, message: M) {
        self.queue.push_message(message);
    }

    /// Writes all queued messages to the socket. Cancel-safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| lock_connection(&self.connection).poll_flush(context, &mut self.queue))
            .await
    }

    /// Returns the bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_byte_count() + lock_connection(&self.connection).get_unsent_bytes()
    }
}

fn lock_connection(connection: &Mutex<Connection>) -> MutexGuard<'_, Connection> {
    connection.lock().expect("the other half of the session panicked")
}
