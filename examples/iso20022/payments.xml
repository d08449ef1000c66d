<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>file-1</MsgId>
      <CreDtTm>2026-03-31T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <CtrlSum>902.5</CtrlSum>
      <TtlIntrBkSttlmAmt Ccy="EUR">902.50</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2026-03-31</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>invoice-1</EndToEndId><TxId>pay-1</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">2.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Café &amp; Bar</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>AAAADEFFXXX</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Bakery</Nm></Cdtr>
      <CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>Bread</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>invoice-2</EndToEndId><UETR>3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">900</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Tenant</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Landlord</Nm></Cdtr>
      <CdtrAcct><Id><Othr><Id>4711</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
