using System;
using System.IO;
using Edgeward.Wire;

namespace Edgeward.Net
{
    /// <summary>The kinds of WebSocket frame that the stream uses (RFC 6455, section 5.2).</summary>
    internal enum Opcode
    {
        Continuation = 0,
        Binary = 2,
        Close = 8,
        Ping = 9,
        Pong = 10,
    }

    /// <summary>Splits what a server sends into messages and control frames. Bad frames throw <see cref="IOException"/>.</summary>
    internal sealed class FrameReader
    {
        private const int MaxMessageBytes = 16 << 20;
        private const int UsualBytes = 32 << 10;

        private readonly ProtoWriter _fragments = new ProtoWriter();
        private byte[] _buffer = new byte[UsualBytes];
        private int _start;
        private int _end;

        /// <summary>Where to put the next bytes. It ends the life of the payloads given so far.</summary>
        public ArraySegment<byte> GetSpace()
        {
            int kept = _end - _start;
            if (_start > 0 || kept == _buffer.Length)
            {
                int size = kept == _buffer.Length ? 2 * kept : kept == 0 ? UsualBytes : _buffer.Length;
                byte[] next = size == _buffer.Length ? _buffer : new byte[size];
                Buffer.BlockCopy(_buffer, _start, next, 0, kept);
                _buffer = next;
                _start = 0;
                _end = kept;
            }
            return new ArraySegment<byte>(_buffer, _end, Math.Min(_buffer.Length - _end, UsualBytes));
        }

        public void Advance(int count) => _end += count;

        public bool TryRead(out Opcode opcode, out ArraySegment<byte> payload)
        {
            while (TryReadFrame(out byte first, out payload))
            {
                opcode = (Opcode)(first & 0x7f);
                bool isFinal = first >= 0x80;
                if (opcode == Opcode.Close || opcode == Opcode.Ping || opcode == Opcode.Pong) return true;
                if (opcode != Opcode.Binary && opcode != Opcode.Continuation) throw new IOException("a frame is not binary");
                if (isFinal && opcode == Opcode.Binary) return true;

                _fragments.Raw(payload.Array, payload.Offset, payload.Count);
                if (!isFinal) continue;
                opcode = Opcode.Binary;
                payload = new ArraySegment<byte>(_fragments.Buffer, 0, _fragments.Length);
                _fragments.Clear();
                return true;
            }
            opcode = Opcode.Continuation;
            return false;
        }

        private bool TryReadFrame(out byte first, out ArraySegment<byte> payload)
        {
            first = 0;
            payload = default(ArraySegment<byte>);
            if (_end - _start < 2) return false;
            ulong length = _buffer[_start + 1];
            if (length >= 0x80) throw new IOException("a frame from the node is masked");
            int head = length == 127 ? 10 : length == 126 ? 4 : 2;
            if (_end - _start < head) return false;
            if (head > 2) length = 0;
            for (int at = 2; at < head; at++) length = length << 8 | _buffer[_start + at];
            if (length > (ulong)(MaxMessageBytes - _fragments.Length)) throw new IOException("a message is too large");
            if (_end - _start - head < (int)length) return false;
            first = _buffer[_start];
            payload = new ArraySegment<byte>(_buffer, _start + head, (int)length);
            _start += head + (int)length;
            return true;
        }
    }
}
