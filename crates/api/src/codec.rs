//! The servers' codec: protobuf, with a bound on what a request may grow to as it is decoded.

use std::marker::PhantomData;

use bytes::Buf;
use prost::encoding::{self, DecodeContext, WireType};
use prost::{Message, Name};
use prost_reflect::{Kind, MessageDescriptor};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::{Error, MAX_REQUEST_ENTRIES, Reason, json};

const MAX_REQUEST_FIELDS: usize = 8 * MAX_REQUEST_ENTRIES;

pub(crate) struct WaryCodec<Response, Request>(PhantomData<fn(Response) -> Request>);

impl<Response, Request> Default for WaryCodec<Response, Request> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Response, Request> Codec for WaryCodec<Response, Request>
where
    Response: Message + 'static,
    Request: Message + Name + Default + 'static,
{
    type Encode = Response;
    type Decode = Request;
    type Encoder = ProstEncoder<Response>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Response, Request: Message + Name + Default> Decoder for WaryCodec<Response, Request> {
    type Item = Request;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Request>, Status> {
        Ok(Some(decode_request(buffer.copy_to_bytes(buffer.remaining()))?))
    }
}

/// Decodes a client's message, unless it has too many fields.
pub fn decode_request<M: Message + Name + Default>(bytes: bytes::Bytes) -> Result<M, Error> {
    // A field takes two bytes or more, so the usual message needs no counting.
    if bytes.len() > 2 * MAX_REQUEST_ENTRIES {
        let mut count = Count::default();
        if count.add(&json::descriptor::<M>(), &bytes).is_none() {
            return Err(count.refusal());
        }
    }
    M::decode(bytes).map_err(|error| Error::new(Reason::Malformed, error))
}

/// List entries take memory. Any field takes time, even one that is unknown or is set again.
#[derive(Default)]
struct Count {
    entries: usize,
    fields: usize,
}

impl Count {
    /// Gives `None` as soon as the message proves malformed or over a limit. None contains itself,
    /// so the recursion is shallow.
    fn add(&mut self, message: &MessageDescriptor, mut bytes: &[u8]) -> Option<()> {
        while !bytes.is_empty() {
            let (number, wire_type) = encoding::decode_key(&mut bytes).ok()?;
            let (field, before) = (message.get_field(number), bytes.len());
            let (is_list, is_packed) =
                field.as_ref().map_or((false, false), |it| (it.is_list(), it.is_packed()));
            match (wire_type, field.map(|field| field.kind())) {
                (WireType::LengthDelimited, Some(Kind::Message(inner))) => {
                    let size = prost::decode_length_delimiter(&mut bytes).ok()?;
                    self.add(&inner, bytes.split_off(..size)?)?;
                }
                _ => encoding::skip_field(wire_type, number, &mut bytes, DecodeContext::default())
                    .ok()?,
            }
            // A packed list may have an entry in every byte, and a group a field.
            let most = before - bytes.len();
            self.entries += if is_packed { most } else { usize::from(is_list) };
            self.fields += if wire_type == WireType::StartGroup { most } else { 1 };
            if self.is_over() {
                return None;
            }
        }
        Some(())
    }

    fn is_over(&self) -> bool {
        self.entries > MAX_REQUEST_ENTRIES || self.fields > MAX_REQUEST_FIELDS
    }

    fn refusal(&self) -> Error {
        if !self.is_over() {
            return Error::new(Reason::Malformed, "the request is not valid protobuf");
        }
        let message = format!(
            "a message may have {MAX_REQUEST_ENTRIES} list entries, and {MAX_REQUEST_FIELDS} fields"
        );
        Error::new(Reason::RequestTooLarge, message)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Call, CallBatch, Condition, TransactRequest, call};

    #[test]
    fn a_flood_of_empty_entries_is_refused_at_any_depth() {
        let batch = |calls, conditions| {
            let conditions = vec![Condition::default(); conditions];
            let request =
                call::Request::Transact(TransactRequest { conditions, ..Default::default() });
            let calls = vec![Call { request: Some(request), ..Default::default() }; calls];
            let decoded = decode_request::<CallBatch>(
                CallBatch { calls, ping: true, demand: 0 }.encode_to_vec().into(),
            );
            decoded.map(drop).map_err(|error| error.reason())
        };
        assert_eq!(batch(MAX_REQUEST_ENTRIES, 0), Ok(()));
        assert_eq!(batch(MAX_REQUEST_ENTRIES + 1, 0), Err(Reason::RequestTooLarge));
        assert_eq!(batch(2, MAX_REQUEST_ENTRIES / 2), Err(Reason::RequestTooLarge));
    }

    #[test]
    fn a_field_that_is_set_again_and_again_is_refused_without_being_read_to_the_end() {
        let get = Call { request: Some(call::Request::Get(Default::default())), ..Call::default() };
        let mut flood = get.encode_to_vec().repeat(MAX_REQUEST_FIELDS + 1);
        for _ in 0..2 {
            let refusal = decode_request::<Call>(flood.clone().into()).unwrap_err();
            assert_eq!(refusal.reason(), Reason::RequestTooLarge);
            // Whoever reads this far finds the message malformed.
            flood.push(0xff);
        }
    }

    proptest! {
        #[test]
        fn whatever_decodes_has_been_counted(bytes in prop::collection::vec(
            prop_oneof![Just(0x0a), Just(0x3a), Just(0x22), 0..6_u8, any::<u8>()], 0..12,
        )) {
            let mut count = Count::default();
            let counted = count.add(&json::descriptor::<CallBatch>(), &bytes);
            if let Ok(batch) = decode_request::<CallBatch>(bytes.into()) {
                prop_assert!(counted.is_some() && count.entries >= batch.calls.len());
            }
        }
    }
}
