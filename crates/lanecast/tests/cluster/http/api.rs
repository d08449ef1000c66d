//! A client that checks each exchange against the checked-in OpenAPI document.

use std::path::Path;

use boon::{Compiler, Schemas};
use reqwest::{RequestBuilder, Response};
use serde_json::{Value, json};

use super::https_client::build_https_client;
use crate::support::*;

pub const DOCUMENT: &str = include_str!("../../../../../docs/openapi.json");

#[derive(Clone)]
pub struct Api {
    client: reqwest::Client,
    url: String,
}

impl Api {
    pub fn open(cluster: &TestCluster, client_name: &str) -> Api {
        Api::with_credentials(cluster, Some(&cluster.get_directory().get_client_path(client_name)))
    }

    pub fn with_credentials(cluster: &TestCluster, credentials: Option<&Path>) -> Api {
        let address = cluster.get_config().nodes.iter().find_map(|node| node.http_address.as_ref());
        Api::build_for_address(cluster, credentials, address.unwrap())
    }

    pub fn with_address(cluster: &TestCluster, client_name: &str, address: &str) -> Api {
        let credentials = cluster.get_directory().get_client_path(client_name);
        Api::build_for_address(cluster, Some(&credentials), address)
    }

    fn build_for_address(cluster: &TestCluster, credentials: Option<&Path>, address: &str) -> Api {
        let authority = cluster.get_directory().get_client_path("operator");
        let client = build_https_client(&authority, credentials).unwrap();
        Api { client, url: format!("https://{address}/v1") }
    }

    pub fn build_get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}/{path}", self.url)).timeout(WAIT_TIMEOUT)
    }

    pub fn build_post(
        &self,
        path: &str,
        media_type: &str,
        body: impl Into<reqwest::Body>,
    ) -> RequestBuilder {
        let request = self.client.post(format!("{}/{path}", self.url)).timeout(WAIT_TIMEOUT);
        request.header("content-type", media_type).body(body)
    }

    pub async fn get_json(&self, path: &str, expected_code: u16) -> Value {
        fetch_json(self.build_get(path), expected_code).await
    }

    pub async fn post_json(&self, path: &str, body: &Value, expected_code: u16) -> Value {
        if expected_code == 200 {
            validate_json(&format!("~1v1~1{path}/post/requestBody"), "json", body);
        }
        fetch_json(self.build_post(path, "application/json", body.to_string()), expected_code).await
    }

    pub async fn open_stream(&self, query: &str) -> Subscription {
        let response = self.build_get(&format!("stream?{query}")).send().await.unwrap();
        assert_eq!(response.status(), 200, "{:?}", response.text().await);
        Subscription { response, buffer: Vec::new() }
    }

    /// Returns the transactions of a stream that ends.
    pub async fn read_stream(&self, query: &str) -> Vec<Value> {
        let mut subscription = self.open_stream(query).await;
        let mut lines = Vec::new();
        while let Some(line) = subscription.read_line().await {
            validate_line(&line);
            lines.push(line);
        }
        assert_eq!(lines.pop().unwrap()["type"], "end");
        lines.retain(|line| line["type"] != "progress");
        lines
    }
}

pub async fn fetch_json(request: RequestBuilder, expected_code: u16) -> Value {
    let response = request.send().await.unwrap();
    let (code, url) = (response.status().as_u16(), response.url().clone());
    let has_retry_after = response.headers().contains_key("retry-after");
    let body = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    assert_eq!(code, expected_code, "{url} answered {body}");
    assert!(has_retry_after || ![429, 503].contains(&code), "{url} has no Retry-After");

    let is_lookup = url.path().starts_with("/v1/transactions/");
    let path = if is_lookup { "/v1/transactions/{transaction_id}" } else { url.path() };
    let document: Value = serde_json::from_str(DOCUMENT).unwrap();
    for (method, operation) in document["paths"][path].as_object().into_iter().flatten() {
        let code = Some(code.to_string()).filter(|code| operation["responses"][code].is_object());
        let (path, code) = (path.replace('/', "~1"), code.unwrap_or("default".into()));
        validate_json(&format!("{path}/{method}/responses/{code}"), "json", &body);
    }
    body
}

pub fn validate_line(line: &Value) {
    validate_json("~1v1~1stream/get/responses/200", "x-ndjson", line);
}

fn validate_json(pointer: &str, media_subtype: &str, value: &Value) {
    let (mut compiler, mut schemas) = (Compiler::new(), Schemas::new());
    compiler.add_resource("urn:openapi", serde_json::from_str(DOCUMENT).unwrap()).unwrap();
    let location =
        format!("urn:openapi#/paths/{pointer}/content/application~1{media_subtype}/schema");
    let schema = compiler.compile(&location, &mut schemas).unwrap();
    schemas.validate(value, schema).unwrap_or_else(|error| panic!("{value}: {error:#}"));
}

pub struct Subscription {
    response: Response,
    buffer: Vec<u8>,
}

impl Subscription {
    /// Returns `None` once the server has ended the response or closed the connection.
    pub async fn read_line(&mut self) -> Option<Value> {
        loop {
            if let Some(end) = memchr::memchr(b'\n', &self.buffer) {
                return Some(serde_json::from_slice(self.buffer.drain(..=end).as_slice()).unwrap());
            }
            let chunk = self.response.chunk().await;
            assert!(
                !chunk.as_ref().is_err_and(|error| error.is_timeout()),
                "the stream is still open"
            );
            self.buffer.extend_from_slice(&chunk.ok()??);
        }
    }
}

pub fn build_transfer(id: &str, debit: u64, credit: u64, amount: u64) -> Value {
    let [debit, credit, amount] = [debit, credit, amount].map(|integer| integer.to_string());
    json!({"transaction_id": id, "operation": "transfer", "debit": debit, "credit": credit, "amount": amount})
}

pub fn parse_integer(value: &Value) -> u64 {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string")).parse().unwrap()
}

/// Returns the array of the field `name` of each of `objects`.
pub fn select_field(objects: impl Into<Value>, name: &str) -> Value {
    objects.into().as_array().unwrap().iter().map(|object| object[name].clone()).collect()
}
